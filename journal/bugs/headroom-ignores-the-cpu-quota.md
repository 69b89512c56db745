# The overload detector took GOMAXPROCS for the CPU quota

**Cause.** Go rounds a cgroup's quota up, and to at least 2. A gateway that used all of a quota of one core therefore counted half of its time as idle, and one with 3.1 cores 22%.
The detector asks for 15%, so it never reported saturation.

**Fix.** The detector uses the lower of the core count and the quota. It reads the quota with each sample, because a container can be resized.
It takes the lowest quota of the process's cgroup and its ancestors, in either version of cgroups.

| Rejected | Why |
|---|---|
| `automaxprocs` | It shows the quota only as a side effect of setting `GOMAXPROCS`, once |
| The throttled time in `cpu.stat` | It rises only when no headroom is left, and also during a short burst |

**Limit.** Only the gateway's own CPU time counts against the quota, not that of other processes in the same cgroup.

**Tests.** `admission.TestOnlyLastingSaturationExhaustsTheHeadroom` failed for a fractional quota. `cpu.TestQuotaIsTheLowestOfTheCgroupAndItsAncestors` reads files in a temporary directory.
No run under a real quota was made.
