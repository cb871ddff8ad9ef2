// Programs that together use every kind of operand.
#pragma once

namespace capsule::fuzz {

inline constexpr const char* kSeedPrograms[] = {
    R"(.array tag, data[3]
.argument key[2]
.result found, value[3]
.const LIMIT 0x10
  hash digest, key.0, key.1  ; comment
  row index, tag, digest
  claim found, tag[index], LIMIT, digest, -1
  jne found, digest, miss
  read value, data[index]
  reply
miss:
  forward 0, found
)",
    R"(.array data[4]
.argument index, value[3]
.result total
.local scratch[2]
  nonce scratch.1
  select scratch.0, index, 1, value.2
  add_fetch total, data.0[index], scratch.0
  jeq index, 0, store
  drop
store: write data.1[index], value, 3
  rows _, data.3
)"};

}  // namespace capsule::fuzz
