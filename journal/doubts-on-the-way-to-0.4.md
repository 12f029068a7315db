# Doubts on the way to 0.4.0
<!-- topic: Knowing that it is right -->

The links, the placing of leaders, the standby's sender and the pacing of background work were all redesigned after 0.3.0. This page has what is unproven about them, and what is not built.
[Where the time goes](where-the-time-goes.md) has the figures at full size, and [the outside tests](outside-tests-of-the-redesigns.md) found no new loss or wrong answer.

## Open

- **After [a loss at full size](where-the-time-goes.md#a-lost-datacenter), 21,686 reads of the final sweep failed.** No loss was seen, but none is ruled out for those keys. Run it again with a longer wait, and with 0.3.0 as a control.
- **The roll from 0.3.0 may refuse calls.** One outside run had 45 refusals, and `TestAnUpgradeFailsNoCall` failed twice on branches, all on a starved machine. A second such run had 13, with its four cores shared with other tests, and was traced.
  They were the client's own refusals, after gateways had told it to send less. Of the 353 refusals in that roll, 224 were by gateways that were behind, 126 by clients, and one for the standby's copy. Two more rolls in that run refused nothing. There was no control with 0.3.0 alone.
  A cut with every other datacenter on 0.3.0 (`catchup 2 split`) passed.
- **A healed datacenter can [refuse its own calls](bugs/returning-home-refuses-its-own.md).** One cut of 90 s broke P5 28,620 times. That was traced and made smaller, but not ended, and the run was not repeated at its size.
- **The tests of `85e448d4` failed on a machine that lost up to half of its time to steal.** Three failures were faults in the sender's scan and in two tests, and are mended.
  Both short audits, two tests of `client`, two of full disks, the chaos test and two conformance stories failed too. Starvation is the likely cause, since reads took 40 s and more, and the order of the stages was changed for it. No limit was.
  Two details deserve a look: both audits were late only for resident actors, and one slow answer's `Server-Timing` gave all of its time to the gateway.
- **A test of the link's classes hung on the starved machine,** and another timed out. A frame that is too old is dropped, which would explain it. It now fails after a minute.
- **`recovery_s` of 4.3 s and 8.0 s after a declaration were taken at a quarter of the peak, with the folders in memory.** On [a virtual disk that stalls](the-stalls.md) they were 79 and 20 s.
- **The loop's last two constants rest on one run,** which changed placement too. The link benchmark was not repeated with them.
- **Placement misses its targets on one machine:** 2 to 7% of `steady` still fail, and leaders move under an even load.
- **Releases ask for Go 1.26.12, and nothing has been built with it.**
- **Nodes and hosts before 0.3.0 are refused.** What they stored still opens.

## Tests that no second reader has checked

Placement's tests of capacity, the two SQL tests that `other_build.txt` replaced, and the audit's loss of five scenarios for 0.1.0, with which U5 and H9 became unchecked.
The audit's scenario `failoverhosts` has never run to its end.

## Not built, or not merged

The ring, batching, fan-out, Python, cheap shards, placing actors and history. [The takeover](takeover.md) is a design and a model. Only some background work is [on the budget](background-budget.md).
The meter of usage, the console's view of the busiest actors, and the refusal of an inner call whose body has changed were written, but not tested enough to merge.
