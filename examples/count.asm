; Counts requests per key and returns the new count.
.array    counts
.argument key
.result   total

  hash      digest, key, 0
  row       index, counts, digest
  add_fetch total, counts[index], 1
  reply
