# Slow pings passed for hoarders

**Found by** a model tester, in release 0.8.0.

**How it showed.** 1,000 clients each sent a report of 30 KB at 8 KB a second, in TLS records of 1,400 bytes. Half were cut off with no
reply, though the node held 95 MB of its 320.

**Cause.** A node evicts connections that hold more for an unfinished request than any small upload needs, which was put at 40 KB. Small uploads
then grew from 16 to 32 KB, and that figure stayed. A body's buffer also doubled from the size of its first piece, here to 44,800 bytes, and all of that is charged.

**Fix.** Up to 32 KB, the buffer grows by at most 2 KB more than it needs. The threshold is worked out from a small upload's size, and is still 40 KB.
A first fix let the buffer double up to 32 KB. That needed 54 KB beside an unfinished TLS record, which would have spared more strangers.

**Cost.** A body that comes in tiny pieces is moved up to about 20 times.

**Tests.** The case of this name, and `no_small_upload_passes_for_a_hoarder_in_whatever_pieces_it_comes`.
