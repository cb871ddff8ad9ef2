#include "rpc/connection_table.h"

#include <gmock/gmock.h>

namespace capsule::rpc {
namespace {

using testing::HasSubstr;

class ConnectionTableTest : public testing::Test {
 protected:
  // The connections get the next IDs, from 1.
  void AddConnections(const std::string& client_name, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      table_.Add(++last_id_, {client_name, client_name == "operator"});
    }
  }

  ConnectionTable table_{{.max_client_connection_count = 3,
                          .max_connection_count = 7,
                          .max_client_request_bytes = 50,
                          .max_client_bytes = 100,
                          .max_bytes = 150}};
  ConnectionId last_id_ = 0;
};

TEST_F(ConnectionTableTest, AClientOverItsLimitLosesItsLeastRecentlyUsedConnection) {
  AddConnections("a", 3);
  EXPECT_FALSE(table_.FindEviction(3));
  table_.MarkUsed(1);
  AddConnections("a", 1);
  EXPECT_EQ(table_.FindEviction(4).value().id, 2);
  EXPECT_THAT(table_.FindEviction(4)->reason, HasSubstr("limit of 3 connections"));
}

TEST_F(ConnectionTableTest, AFullServerEvictsFromTheLargestClientButNeverTheOperator) {
  AddConnections("operator", 4);
  EXPECT_FALSE(table_.FindEviction(4));
  AddConnections("b", 1);
  AddConnections("c", 2);
  AddConnections("d", 1);
  EXPECT_EQ(table_.FindEviction(8).value().id, 6);
  table_.Remove(6);
  EXPECT_FALSE(table_.FindEviction(8));
  AddConnections("a", 1);
  EXPECT_EQ(table_.FindEviction(9).value().id, 5);
}

TEST_F(ConnectionTableTest, CountsBytesForEachClientAndInTotal) {
  AddConnections("a", 2);
  AddConnections("b", 1);
  AddConnections("operator", 1);
  table_.AddBytes(4, 1000);
  table_.AddBytes(2, 90);
  EXPECT_FALSE(table_.HasRoomForRequest(1, 1));
  EXPECT_TRUE(table_.HasRoomForRequest(3, 50));
  table_.AddBytes(3, 60);
  EXPECT_FALSE(table_.FindEviction(3));
  table_.AddBytes(3, 1);
  EXPECT_EQ(table_.FindEviction(3).value().id, 2);
  table_.AddBytes(3, -41);
  table_.SetClient(3, {"a"});
  EXPECT_THAT(table_.FindEviction(3).value().reason, HasSubstr("exceed 100 bytes"));
  table_.Remove(2);
  EXPECT_FALSE(table_.FindEviction(3));
}

TEST_F(ConnectionTableTest, DelaysTheReadsOfAClientThatUsesMoreThanItsShareOfTime) {
  AddConnections("a", 2);
  AddConnections("b", 1);
  constexpr Duration kBurst = kReadTimeBurst;
  EXPECT_EQ(table_.ChargeReadTime(1, {}, kBurst), Duration::zero());
  EXPECT_EQ(table_.ChargeReadTime(2, {}, kBurst), kBurst * ConnectionTable::kReadTimeDivisor);
  EXPECT_EQ(table_.ChargeReadTime(3, {}, kBurst), Duration::zero());
}

}  // namespace
}  // namespace capsule::rpc
