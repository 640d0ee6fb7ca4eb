# X-Wing beside X25519

Divvi Up has said that it will drop classical HPKE suites, and splitsum had only one. `upload` and `task check` failed
against a Janus that listed only X-Wing.

## Where the second key lives

| Option | For | Against |
|---|---|---|
| One ID for both kinds, told apart by the length of `enc` | No new state | The drafts demand distinct IDs. |
| A twin that is derived from the X25519 key | One secret | A quantum computer finds that secret from the public key, and so the twin too. |
| **A key of its own, made in the same rotation** | Closing, importing, noting use and finding lost keys work unchanged. | Each rotation takes two of the 200 places. |

No setting is stored. A rotation makes the kinds that the last one made, unless the command says otherwise.

It is off by default. Janus's client and ours take the first key of a list, so offering X-Wing first adds 1,088 bytes to
each share. With both operators that takes a histogram of 32 from about 1,200 bytes to 3,400. Offering it second would
protect nobody.

## Other suites

Clients and collectors use `hpke-dispatch`, which Janus also uses, so a collector's credential reads alike in both. It
replaced the client's own wrapper and three one-variant enums, about 75 lines.

## Decapsulation

The `x-wing` crate expands its seed for each message. A node expands it once, keeps ML-KEM's matrix, and decapsulates
eight ciphertexts at a time with the polynomial code that TLS already had. That took about 300 new lines.

Microseconds to open a message of 1 KB, from the `hpke_speed` example on a busy machine:

| | Stock crate | Alone | AVX2, 64 at once | IFMA, 64 at once |
|---|--:|--:|--:|--:|
| X25519 | 112 | 28 | 16 | 4.2 |
| X-Wing | 237 | 42 | 12 | 5.9 |

Those are single runs, so AVX2's two figures are within their noise. Keeping the expanded key and using AWS-LC gives the
step from the first column to the second, and the lanes give the rest.

The published vectors pair X-Wing only with ChaCha20-Poly1305. So they check our code as far as the shared secret, and
recorded shares from Janus check the key schedule.
