# A full TypeScript scan skipped the keys that sort after the database

**How it showed.** An outside test that followed other testers' leads found it. Go saved 5,000 values under raw hashes, and TypeScript counted 4,993.

**Cause.** A full scan ended where the database's keys begin, since no UTF-8 sorts after those.

**Fix.** It steps over them. A key beyond is then refused, as in [scan-garbles-binary-keys](scan-garbles-binary-keys.md).

**Test.** That page's.

**Cost.** A lazy kind may read one more page in a full scan.
