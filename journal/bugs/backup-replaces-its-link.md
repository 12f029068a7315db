# A backup to a symbolic link replaced the link

**How it showed.** An outside test of the documents backed up to a link that led to another volume. The command succeeded, the linked file stayed old, and the backup took the link's place. A link such as `/dev/stdout` went the same way.

**Cause.** The checks followed the link, and the rename did not. `durable.WriteFile` had the same fault, for certificates, keys, node files and the manifest: a withdrawn key stayed in a linked `token-keys.json`.

**Fix.** `durable.FileAt` follows links first, also to a file that is yet to be made, and refuses a pipe or a device. The lock and the temporary file go beside the real file, so two names for it share a lock. `berth init` follows a link to an empty folder.
Refusing links lost, since a link to a mounted volume is ordinary.

**Tests.** `TestABackupToALinkWritesTheLinkedFile`, `TestAWriteGoesWhereALinkLeads`.

**Cost.** None.
