# A retirement went on after it had been cancelled

**How it showed.** On real processes, before any release. While `berth dc retire` waited in one terminal, `berth dc evacuate --cancel` in another succeeded, and said that the datacenter took actors again. Ten seconds later it was retired for good.
During a cut the two commands undid each other, and neither ended.

**Cause.** The command repeats one request four times a second, and that request begins a retirement if there is none.

**Fix.** After its first answer the command says `begun`, and the node then only reads whether every shard still has the datacenter as leaving. The last step names the version that was read, so it cannot begin again either.
A cancellation that comes after some shard's last step is refused there, and the retirement goes on in the others.
Having the command watch the status lost: a cancellation takes longer than the pause between two requests, so no status would show it whole.

**Test.** `cancelRetirement`, in `TestDatacentersAreRetired`.
