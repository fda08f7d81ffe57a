# A certificate expired without a warning

## Symptom

The probes stayed at 200 while every new connection failed. The documented renewal, a rolling restart, then stalled after one broker, because the
restarted broker refused the others' expired certificates.

## Fix

Both ports serve the certificate through one key manager. Every 5 s the broker reads the files, and serves a changed certificate once it has passed the
checks of a start: its validity period, and a handshake for the advertised host against the `ca.pem` of the start. So a half-copied pair, or a
certificate of another authority, is logged and leaves the old one in use. Polling was chosen over a watch service, which would have to follow the
symbolic links that Kubernetes replaces. `tiller_certificate_remaining_seconds` has an alert at 30 days, from which the broker also warns daily.

The probes are unchanged: all brokers share one certificate, so failing readiness would also cut off the connections that still work.

Two related faults were fixed with it:

- A PEM file with spaces around its lines or a byte-order mark got "does not contain valid certificates". `PemFiles` removes both.
- The alert `up == 0` missed a broker whose target service discovery had removed. `TillerBrokerMissing` compares the targets with the last hour's.

## Test

`CertificateReloaderTest`, and `CertificateRenewalTest` with a process. The new alert was checked once with `promtool test rules`, which CI lacks.
