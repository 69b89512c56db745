# No `tuvalo admin` command reached a node with remote metrics

A model that tested the operator's tools set `admin_listen = ":7402"`, as the Kubernetes example does. `admin recover` then failed with every URL.

**Cause.** Such a listener serves only TLS, with the public host's certificate, and accepts operator calls only under a loopback name, for which that certificate is not valid.

**Fix.** For a loopback URL, the commands do not verify the certificate, and switch from `http` to `https` if the listener demands it. Plain HTTP on loopback was unverified already, so that costs nothing.

**Test.** `node.TestAdminClientReachesAListenerWithThePublicCertificate` tests the new client, and so was not run before the fix.
