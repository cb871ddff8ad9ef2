#include "rpc/handshake_queue.h"

#include <gmock/gmock.h>

namespace capsule::rpc {
namespace {

TEST(HandshakeQueueTest, AddressesTakeTurns) {
  HandshakeQueue queue;
  std::vector<ConnectionId> served_ids;
  for (ConnectionId id = 1; id <= 5; ++id) {
    queue.Add(/*ip=*/id < 5 ? 10 : 20, id, [&served_ids, id] { served_ids.push_back(id); });
  }
  queue.Remove(10, 3);
  while (const HandshakeQueue::Step step = queue.TakeNext()) step();
  EXPECT_THAT(served_ids, testing::ElementsAre(1, 5, 2, 4));
}

}  // namespace
}  // namespace capsule::rpc
