# A cut lost the word of a task's end

**How it showed.** Found by an outside test of tasks. A waiter heard a minute after the heal, and might have after ten.

**Cause.** A waiter was forgotten whatever the reply said.

**Fix.** One that is out of reach is tried again a second after each failure, for ten minutes, by when it has asked by itself. That keeps the actor awake, at a Save or two a try. Such a task does not count towards the 64, and past 256 open tasks the word is given up as before.

**Test.** "A waiter that is out of reach is told again", in `test/transcripts/tasks.txt`.
