# Proof version 2 was approved before the gateways could archive it

**Found by** a model-run tester, with processes.

**How it showed.** One gateway crashed during an upgrade, so its group kept format 4. The change to proof version 2 committed, and no later round got a proof. `status` showed the market as `ok`.

**Cause.** The registry checked its own format and the versions of its connected peers, but not the default market's format. The gateways refuse a batched attestation below format 5.

**Fix.** The registry refuses the proposal until its witness record of the default market has format 5, and names the next step. No record counts as format 0.
A gateway whose roster already has version 2 while its format is lower says so in `status`.

**Cost.** The proposal needs the default market to have run once since its upgrade.

**Test.** `registry.TestProofVersion2WaitsForTheFormatOfTheDefaultMarket`
