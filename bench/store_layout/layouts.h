// Two ways to keep the ledger's records in etcd. The allocator uses KeyLayout.
// journal/warm-followers.md compares them.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <map>
#include <string>

#include "base/check.h"
#include "capsule/store.pb.h"
#include "store/store_client.h"

namespace capsule::store {

inline constexpr char kLayoutPrefix[] = "ledger/";

// By key.
using Records = std::map<std::string, std::string>;

class Layout {
 public:
  virtual ~Layout() = default;
  virtual void AddWrites(const Records& writes, Transaction& transaction) = 0;
  // `entries` is a read of kLayoutPrefix.
  virtual Records LoadRecords(const std::vector<KeyValue>& entries) const = 0;
};

// A key for each record.
class KeyLayout final : public Layout {
 public:
  void AddWrites(const Records& writes, Transaction& transaction) override {
    for (const auto& [key, value] : writes)
      transaction.puts.push_back({kLayoutPrefix + key, value});
  }

  Records LoadRecords(const std::vector<KeyValue>& entries) const override {
    Records records;
    for (const auto& [key, value] : entries) records[key.substr(sizeof(kLayoutPrefix) - 1)] = value;
    return records;
  }
};

// One value for each transaction. The checkpoint is incremental: once the log is twice as long as
// the live records, each transaction also repeats what is still live in the oldest values, and
// deletes those.
class LogLayout final : public Layout {
 public:
  void AddWrites(const Records& writes, Transaction& transaction) override {
    const uint64_t number = first_number_ + values_.size();
    Value& value = values_.emplace_back();
    proto::StoreBackup encoded;
    const auto append = [&](const std::string& key, const std::string& bytes) {
      proto::StoreBackup::Entry& entry = *encoded.add_entries();
      entry.set_key(key);
      entry.set_value(bytes);
      value.keys.push_back(key);
      value.byte_count += bytes.size();
      live_byte_count_ += bytes.size() - records_[key].bytes.size();
      records_[key] = {bytes, number};
    };
    for (const auto& [key, bytes] : writes) append(key, bytes);
    while (log_byte_count_ > 2 * live_byte_count_ && value.byte_count < kMaxValueBytes &&
           transaction.deletes.size() < kMaxDeletionCount) {
      for (const std::string& key : values_.front().keys) {
        if (records_[key].number == first_number_) append(key, std::string(records_[key].bytes));
      }
      log_byte_count_ -= values_.front().byte_count;
      values_.pop_front();
      transaction.deletes.push_back(FormatKey(first_number_++));
    }
    log_byte_count_ += value.byte_count;
    transaction.puts.push_back({FormatKey(number), encoded.SerializeAsString()});
  }

  Records LoadRecords(const std::vector<KeyValue>& entries) const override {
    Records records;
    for (const auto& [key, value] : entries) {
      proto::StoreBackup encoded;
      CAPSULE_CHECK(encoded.ParseFromString(value), "the value of {} is damaged", key);
      for (const auto& entry : encoded.entries()) records[entry.key()] = entry.value();
    }
    return records;
  }

 private:
  static constexpr size_t kMaxValueBytes = size_t{512} << 10;
  static constexpr size_t kMaxDeletionCount = 100;

  struct Value {
    std::vector<std::string> keys;
    size_t byte_count = 0;
  };
  struct Record {
    std::string bytes;
    // Of the newest value that has it.
    uint64_t number = 0;
  };

  static std::string FormatKey(uint64_t number) {
    return fmt::format("{}{:016x}", kLayoutPrefix, number);
  }

  std::deque<Value> values_;
  uint64_t first_number_ = 0;
  std::map<std::string, Record> records_;
  size_t live_byte_count_ = 0;
  size_t log_byte_count_ = 0;
};

}  // namespace capsule::store
