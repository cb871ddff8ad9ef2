#include "replica/request_scan.h"

#include <gmock/gmock.h>

#include "base/status.h"
#include "capsule/control.pb.h"
#include "capsule/limits.h"

namespace capsule::replica {
namespace {

using testing::HasSubstr;

// Returns the error message for `copy_count` copies of `request`, which a parser merges into one.
std::string ScanCopies(const google::protobuf::Message& request, size_t copy_count = 1) {
  std::string serialized;
  for (size_t index = 0; index < copy_count; ++index) request.AppendToString(&serialized);
  return GetMessage(ScanRequest(serialized, *request.GetDescriptor()));
}

TEST(RequestScanTest, AcceptsALoadOfAWholeSwitchAndNoMore) {
  proto::AccessMemoryRequest request;
  for (uint32_t index = 0; index < kMaxArrays; ++index) {
    request.add_load()->mutable_words()->Resize(kStageWords, 1);
  }
  EXPECT_EQ(ScanCopies(request), "");
  request.add_load();
  EXPECT_EQ(ScanCopies(request), "load has too many entries; the limit is 20");
  request.mutable_load(0)->add_words(1);
  EXPECT_EQ(ScanCopies(request), "words has too many entries; the limit is 1310720");
}

TEST(RequestScanTest, CountsEntriesOverEveryOccurrenceOfTheirMessage) {
  proto::CreateAllocationRequest request;
  request.mutable_spec()->mutable_racks()->add_allowed_racks(UINT32_MAX);
  EXPECT_EQ(ScanCopies(request, 1024), "");
  EXPECT_EQ(ScanCopies(request, 1025), "allowed_racks has too many entries; the limit is 1024");
  request.mutable_spec()->add_endpoints();
  EXPECT_EQ(ScanCopies(request, kMaxEndpoints), "");
  EXPECT_THAT(ScanCopies(request, kMaxEndpoints + 1), HasSubstr("endpoints has too many"));
}

TEST(RequestScanTest, BoundsStringsAndRepeatedSingularFields) {
  proto::ResizeAllocationRequest request;
  request.set_queue_timeout_ms(1);
  EXPECT_THAT(ScanCopies(request, 5000), HasSubstr("too many fields; the limit is 4096"));
  request.set_request_id(std::string(kMaxNameBytes + 1, 'x'));
  EXPECT_EQ(ScanCopies(request), "request_id has 129 bytes; the limit is 128");
}

TEST(RequestScanTest, BoundsUnknownFields) {
  proto::GetAllocationRequest request;
  auto& unknown_fields =
      *proto::GetAllocationRequest::GetReflection()->MutableUnknownFields(&request);
  unknown_fields.AddLengthDelimited(100, std::string(1000, 'x'));
  EXPECT_EQ(ScanCopies(request), "");
  EXPECT_THAT(ScanCopies(request, 100), HasSubstr("the limit is 65536 bytes"));
  unknown_fields.AddGroup(101);
  EXPECT_THAT(ScanCopies(request), HasSubstr("not a valid"));
}

}  // namespace
}  // namespace capsule::replica
