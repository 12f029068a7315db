# Undoing a restore lacks the writes that came during it

**Open, and found by reading.** `berth restore --at` archives the present state of every chosen actor, and only then overwrites them. With 100,000 actors the whole took 19 s.
An actor that is called meanwhile writes on. The overwrite discards that, as it is meant to, but no record has it either. So an undo goes back to some seconds before the overwrite, and does not say so.

**A fix** would name the archived state's number in the overwrite, so that the home refuses it if the actor has written since. The command would then archive that actor again. A busy actor would have to be stopped first.
