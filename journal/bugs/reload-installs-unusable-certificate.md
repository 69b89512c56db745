# A reload installed a certificate that no client accepts

A model that tested the operator's tools reloaded a chain file that was cut within its intermediate, and a leaf without `serverAuth`. Every handshake
then failed, and the node stayed ready.

**Cause.** `tls.LoadX509KeyPair` skips a torn PEM block, and the renewal checked only the leaf's dates and host.

**Fix.** A reload also checks both, at no cost. A file that ends exactly after the leaf still passes, because a certificate of a private authority looks the same.

**Tests.** `node.TestRenewalMustNotBeWorseThanTheCurrentCertificate` failed before the fix. `node.TestChainFileWithATruncatedCertificateIsRefused` tests the new check.
