# Fewer bytes on a link

**Problem.** After packets, a host's network [runs out of bytes](separate-machines.md), at about 150 MB/s. A load host of the main job sent 150 bytes for each capsule,
which would cap it at 12 M/s. Every frame repeated its allocation, tenant, epoch and token, and had a record header of its own.

**Options.** The input was 1.05 million frames of 184 lanes, recorded from two agents of 5569e67e under the main job's mix, with a seed that nothing was tuned on. A run is the frames
of one lane in one send. Sizes include the record header. Times are three runs on one busy core, for encoding plus decoding, with each lane's state in the cache.

| Encoding | Bytes for each frame, in runs of 1, 4 and 16 | ns, in runs of 16 | State of a lane's direction |
|---|---|---|---|
| None | 79 | | None |
| XOR with the previous frame, without leading zero bytes (chosen) | 49, 41, 38 | 38-42 + 34-37 | 128 bytes at each end |
| An LZ4 stream for each lane | 48, 36, 33 | 131-149 + 24-27 | 16 KiB, and 64 KiB of history at each end |

LZ4 saves a further tenth, but doubles the time even with a warm cache, and an agent's 16,384 lanes would hold over 2 GiB for it. It also needs a private copy of each frame first,
because a tenant can change its ring meanwhile. One stream for a whole link would be smaller, but its sizes would tell a tenant about another's bytes.
LZ4 was only run on the recording, and never built into a link.

**Choice.** A word is sent as its XOR with the same word of the previous frame, or as itself if that is smaller, so a small argument after a hash costs little.
Only the first 16 words are coded: the rest is payload, which a copy handles faster. The code knows no field but the header, so a new frame type needs no change.
Predicting the stamp and the line would save under 3 bytes, and tie the encoding to the ring's rules.

**Gain by itself.** On one machine, with a send every 50 us and TCP's headers included, a host's bytes for each capsule fell from 132-145 to 76-97 (one run each).
With paced sends on separate machines it is 58.

**What it handles badly.** A channel that alternates between allocations of one switch sends about 26 more bytes at each change. A frame of random words grows by 2 bytes, with its record header shared, and by up to 16 alone.
