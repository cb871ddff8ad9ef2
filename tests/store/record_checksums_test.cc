#include "store/record_checksums.h"

#include <gtest/gtest.h>

#include "support/test_helpers.h"

namespace capsule::store {
namespace {

etcdserverpb::RangeResponse MakePage(const std::string& key, const std::string& value,
                                     int64_t mod_revision) {
  etcdserverpb::RangeResponse page;
  page.mutable_header()->set_revision(mod_revision + 1);
  etcdserverpb::KeyValue& record = *page.add_kvs();
  record.set_key(key);
  record.set_value(value);
  record.set_mod_revision(mod_revision);
  return page;
}

TEST(RecordChecksumsTest, CoverTheRecordsFromBeforeTheLastCompletePass) {
  const TemporaryDirectory directory;
  RecordChecksums writer(directory.path());
  etcdserverpb::RangeResponse first_page = MakePage("a", "x", 5);
  first_page.set_more(true);
  writer.AddConfirmedPage(first_page, /*log_index=*/10);
  EXPECT_FALSE(writer.HasChangedRecord(MakePage("a", "y", 5)));
  writer.AddConfirmedPage(MakePage("b", "x", 9), /*log_index=*/10);

  const RecordChecksums reader(directory.path());
  EXPECT_FALSE(reader.HasChangedRecord(first_page));
  EXPECT_TRUE(reader.HasChangedRecord(MakePage("a", "y", 5)));
  EXPECT_TRUE(reader.HasChangedRecord(MakePage("c", "x", 5)));
  // Written during the pass, after its page was read.
  EXPECT_FALSE(reader.HasChangedRecord(MakePage("a", "y", 7)));
}

TEST(RecordChecksumsTest, ATruncatedFileCoversNoRecord) {
  const TemporaryDirectory directory;
  RecordChecksums(directory.path()).AddConfirmedPage(MakePage("a", "x", 5), /*log_index=*/10);
  const std::filesystem::path path = directory.path() / "record-checksums";
  for (uintmax_t byte_count = std::filesystem::file_size(path); byte_count > 0; --byte_count) {
    std::filesystem::resize_file(path, byte_count - 1);
    EXPECT_FALSE(RecordChecksums(directory.path()).HasChangedRecord(MakePage("a", "y", 5)));
  }
}

TEST(RecordChecksumsTest, APassDoesNotOverwriteThePreviousFileInPlace) {
  const TemporaryDirectory directory;
  const TemporaryDirectory link_directory;
  RecordChecksums writer(directory.path());
  writer.AddConfirmedPage(MakePage("a", "x", 5), /*log_index=*/10);
  std::filesystem::create_hard_link(directory.path() / "record-checksums",
                                    link_directory.path() / "record-checksums");
  writer.AddConfirmedPage(MakePage("a", "y", 8), /*log_index=*/20);
  EXPECT_EQ(RecordChecksums(link_directory.path()).log_index(), 10);
  EXPECT_EQ(RecordChecksums(directory.path()).log_index(), 20);
}

}  // namespace
}  // namespace capsule::store
