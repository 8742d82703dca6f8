# What a packet costs a lane

**Problem.** At full size a lane sends about 40 packets in a beat, and spends about 20 µs on each. Hosts had become the largest item in the cluster's cores.

## The profile

Seven boxes of 40 nodes carried 84,000 processes and 560,000 messages a second, on a 32-core virtual machine that other work kept full. These are shares of the lanes' samples, in two runs of each in turn.
The two builds also differ in other work of the same hour, so compare each row with the kernel's receiving, which this change does not touch.

| Part, % of a lane | With libssl's records | With our own |
|---|---|---|
| The kernel: sending, which on loopback includes the receiver's TCP | 13.8, 14.7 | 15.5, 18.2 |
| The kernel: receiving | 5.6, 6.0 | 6.2, 6.8 |
| libssl | 4.5, 4.9 | 0, 0 |
| libcrypto | 12.1, 12.0 | 14.0, 13.7 |
| The C library: copies, allocation and comparing names | 14.4, 12.4 | 11.4, 9.0 |
| **Those three, as a multiple of receiving** | **5.5, 4.9** | **4.1, 3.3** |
| LZ4 | 4.9, 4.7 | 6.4, 5.7 |

That is about 8% of a lane. Whole clusters took 3.66 and 4.62 cores before and 4.18 and 4.50 after, with the generator at 0.27 to 0.36, so that machine could not show it end to end.

## Options

| Option | Verdict |
|---|---|
| Keep libssl's buffers between records | Reasoned. It saves an allocation for each record, and none of the copies, and costs each idle link over 30 KiB |
| One sealed record for a packet, in a format of our own | It was measured as a ceiling, at 2 to 3% of 0.5.1. It needs a new protocol, and nothing else can check it |
| The kernel's TLS | This kernel has none, and nor do many containers |
| **TLS 1.3's own records, sealed with OpenSSL's AES-GCM** | Chosen. The bytes are those that libssl would send, so 0.5.1 links with it, and tests check it against libssl in both directions |

libssl copied each byte three times on the way out and twice on the way in. Now a packet is copied once and encrypted where it lies, and it is decrypted from the receiving buffer to its place.
A link also frees its `SSL` once the handshake has ended.

[An earlier entry](links.md) judged a record layer not worth owning. It is 200 lines, and has no cryptography but one use of HMAC to derive keys. What keeps it safe:

- One class counts the records and makes each nonce. libssl has used neither secret when it hands them over, since it sends no tickets, and it is freed at that moment.
- No byte is passed on before its tag has been checked, and the first bad record ends the link.
- It takes application data, key updates and alerts, and nothing else. The key still changes every 65,536 records.

## What is left

| Part | Why it stays |
|---|---|
| libcrypto | About half is AES-GCM itself, at 3.4 GB/s, since OpenSSL 3.0 does not use this processor's VAES. The rest is 0.8 µs for each record, mostly in looking parameters up by name. Both are the library's |
| The packets' and blocks' checksums, 2.9% | XXH3 is built for SSE2. Choosing AVX2 at run time might save half (reasoned) |
| LZ4 | It runs once for an entry, and [pays for itself](journal-writes.md#is-compression-worth-its-08-core) on the disk |
| The kernel | One `send` and one `recv` for a packet. Only fewer packets can lower it |
