# Refused moves used up a large actor's generations

**How it showed.** By reading, before any release. A move that copies first named its copy 16,384 generations above the last attempt's. A home has a billion for each actor, which is 61,000 attempts.
An evacuation tries about three times a second while the next home's disk is full. So after some six hours an ordinary move would have taken over at the end of the range, and failed too. The actor could then not wake until a move succeeded.

**Fix.** The room is for wakes, so it is counted from the actor's last generation. The name need be only one above the last attempt's.

**Test.** `TestRefusedCopiesDoNotUseUpAnActorsGenerations`: ten refusals took 147,457 generations, and now take ten.
