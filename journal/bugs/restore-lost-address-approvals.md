# A restore of the registry lost the approvals of an address change

**Found by** a model that read the project's records. A model-run tester showed it on separate processes.

**How it showed.** Two keypers approved a new address while all keypers were down. After a restore of the registry the proposal was gone, without a report.

**Cause.** Such an approval cannot wait for the keypers, because the registry may reach none until the change is committed. So only the registry had it.
Keypers that returned got it only with the next approval, or after an hour.

**Fix.** If the keypers do not confirm it, the registry copies the proposal to the default market's gateways, and a starting registry node reads their proposals too.
Gateways already stored a proposal that they were sent, and approvals are signed, so no message has changed. The leader also confirms the proposal as soon as enough keypers return.

| Option | Result |
|---|---|
| Refuse the approval without the keypers | A registry that knows only old addresses could never learn the new ones |
| Require a majority of the gateways | The exchange's outage would block the keypers' move |
| **Offer it to the gateways for 500 ms** | Built |

**Cost.** Without the keypers, such an approval takes up to 500 ms longer. A survey makes one more call to each of those gateways.

**What remains.** A restore still loses the approval if neither the keypers nor a gateway had it, or if no gateway that has it answers the registry's first survey.
No running node then knows of it, so nothing reports it. `committee status` lists the approvers, and an approval can be repeated.
`TestRestoredRegistryKeepsAddressApprovalsThatNoOtherNodeGot` is an expected failure.

**Why no fix keeps such an approval.** Only registry nodes ran when it was given, and the restore replaces all their disks. Every node is then as if the approval had never been sent, and it cannot be made again without its keyper's key.
So the only other choice is not to acknowledge it. That is the table's first two options, and would also need a starting registry to wait for the gateways.
Keypers that have all moved could then not be reached again until the exchange returns, which would stop the releases of every market. The loss costs a repeated command.

**Tests.** `registry.TestRestoredRegistryTakesAddressApprovalsFromTheGateways` and `TestReturningKeypersGetTheAddressApprovalsOfTheirOutage` failed before.
