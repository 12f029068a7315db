# Files that people type were misread in silence, or refused with no cause

**How it showed.** A second `"faults": []` in a workload dropped every fault. A plan's `"hosts": ["https://lb…"]` went into certificates as a DNS name, and an address with a leading space made a node listen on every interface.
A node's file with no `listen` was accepted. A file from Notepad or PowerShell was refused as "invalid character 'ï'", and only a workload's syntax errors had a line.

**Cause.** Three readers each called `encoding/json` in their own way, and that takes the last of two fields with one name.

**Fix.** One package, `base/typed`, reads them all. `x/text` follows a byte order mark, and `jsontext` finds a repeated name and the place of a mistake. Decoding stays with `encoding/json`, so no file that was right reads differently.
Files of keys and of tokens get the same treatment of their encoding. A plan's host names are checked, and so are a node's two addresses.

Two fields whose names differ only in case were still taken for one, since `encoding/json` folds case and `jsontext` does not. A trial decoding with the newer JSON package now finds those. Folding every name lost, since the keys of a map may differ in case.

**Tests.** `TestAFileReadsAlikeHoweverItWasSaved`, `TestAMistakeIsNamed`, `TestBadPlanWritesNothing`.
