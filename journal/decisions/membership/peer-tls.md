# Peers use TLS with certificates pinned through the bucket

**Problem.** Without `--tls-cert`, a proxy between two replicas could read the metadata of an invoice. Frames had a MAC and no encryption.
With only the first compiler tier, as on one core, that MAC also cost 17 ms for each megabyte, over both ends.

**Decision.** Each process generates an ECDSA P-256 key and a self-signed certificate, and publishes the certificate in its [peer key](peer-keys.md) record.
The three frames of the old handshake remain, and name the two records. Mutual TLS 1.3 follows, in which each side accepts only the published certificate. Frames then have no trailer.

- The acceptor still speaks first, so replicas and Java clients of 0.2.0 connect as before.
- The acceptor requires TLS if the initiator's record has a certificate, so removing the offer only fails the connection.
- At feature level 3 both sides refuse a peer without TLS, and close such connections at their next poll of `cluster`.
- The lookup precedes TLS, so an unknown caller costs no key agreement. That adds one round trip to a new connection.
- Plaintext that is pending when TLS starts closes the connection. Otherwise a host on the path could supply the start of the first frame.
- Bare acknowledgements stay outside TLS, between its records. They never had a MAC, and a forged one only keeps a connection open.
  The link proxy replaces each held record with one. Inside TLS it could not, and every one-way cut would become a cut of both directions after 2 s.

## Options

| Option | Result |
| --- | --- |
| AES-GCM on each frame, with keys from the old handshake | A record protocol of our own, and the JDK's AES-GCM is the slow row below. Not built |
| TLS from the first byte | The acceptor would have to wait to learn what the caller is, and callers of 0.2.0 wait for the acceptor. Not built |
| Bouncy Castle to build the certificate | Several megabytes in every application, for one constant structure. `SelfSignedCertificate` lists its fields, and the JDK signs and parses it |
| With `--tls-cert`, only the configured certificate | It proves a name, and not write access to the bucket, so the MAC would have stayed. The pinned TLS now runs inside the configured one |
| BoringSSL on both sides of the configured certificate | Built, and reverted for the initiator: BoringSSL offers no signature scheme for P-521, so a fleet with such a certificate could not connect. The acceptor keeps it |

## Measurements

`PeerLinkBenchmark`: one core, the first compiler tier, 400 connections, one frame for each system call. Each figure is CPU time or memory of **both** ends,
and includes the kernel and two thread wake-ups. Other work shared the machine. The first two columns are three alternating runs each.

| | MAC | TLS | The JDK's TLS, one run | `--tls-cert` before, two runs | `--tls-cert` now |
| --- | --- | --- | --- | --- | --- |
| Frame of 200 bytes, µs | 60; 57; 56 | 62; 67; 56 | 70 | 117; 90 | 93; 81; 116 |
| 2 KB, µs | 80; 81; 86 | 66; 70; 57 | 163 | 240; 222 | 161; 186; 175 |
| 16 KB, µs | 365; 315; 348 | 95; 62; 67 | 737 | 1,257; 1,176 | 563; 622; 651 |
| 1 MB, ms | 18; 16; 17 | 1.3; 1.3; 1.3 | 46 | 64; 71 | 27; 27; 34 |
| Handshake, ms | 2.2; 2.3; 2.2 | 3.6; 3.1; 3.0 | 10.2 | 10.5; 9.6 | 9.5; 9.6; 12.5 |
| Heap of a connection, KB | 13.2 | 15.3 | 24.5 | 26.3 | 25.0 |
| Growth of resident memory outside the heap for a connection, KB | 5.8 | 22.2 | 10.2 | 11.0 | 34; 37; 44 |
| Keys and port at the start, without a class archive, ms | 210; 210; 210 | 460; 510; 460 | 530 | 610; 740 | 680; 640; 890 |

An earlier pair of runs gave 41 and 53 µs for the smallest frame. By these figures, one end of 400 connections costs about 0.2 s more CPU, 0.4 MB more heap and 3 MB more native memory.

Real processes, at the commits before and after the change:

| | Before | After |
| --- | --- | --- |
| Start of a replica on one core until ready, with the class archive and no warm-up, s | 0.98; 1.13; 1.48; 1.19 | 1.08; 1.69; 1.35; 1.19 |
| Its resident memory, MB | 120 | 129 |
| Replica CPU for each write, µs: three one-core replicas, 600 writes/s over HTTP, 12 s after 8 s of warm-up | 926; 633; 750 | 877; 904; 866 |
| The same, divided by the emulator's CPU in that run | 7.3; 6.8; 7.3 | 7.5; 7.8; 7.8 |

**The wrong guess** was that TLS would be cheaper at every size, since BoringSSL encrypts 16 KB in 2 µs. It is at 2 KB, but not at 200 bytes. For a single small forward, Netty's handler and its
native calls cost at least as much as the MAC did, and the last row suggests 8% more replica CPU for sparse small writes. That was not profiled, and the warm-up does not cover TLS.

Without the native library, bulk transfers on one core cost 2.7 times the CPU that they did. The JDK's ChaCha20 might lower that, and was not tried.
Java clients keep the MAC, also over TLS, since their token is not bound to that channel.

**Tests.** `HandshakeTest`, and `TcpNetworkTest.carriesOneDirectionWhileALinkProxyHoldsTheOther`. Rolling upgrades of three replicas from 0.2.0, with and without `--tls-cert`, failed none of about 2,100 writes each,
and a Java client of 0.2.0 then connected.
