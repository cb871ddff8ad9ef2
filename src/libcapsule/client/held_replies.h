// The replies of one endpoint's lane that wait for room in a ring. It does no I/O.
//
// Those that have found the ring to the switch full leave in order. Those that the switch has
// returned wait apart for each client, and are sent again in rounds that follow what that client
// takes. So a stopped client costs one reply in each round, and delays no other.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "lane/frames.h"

namespace capsule::client {

// Not thread-safe.
class HeldReplies {
 public:
  // The size of each held reply is part of `total_byte_count`, which must outlive this object.
  explicit HeldReplies(size_t& total_byte_count) : total_byte_count_(total_byte_count) {}

  // A new reply, which must not overtake those that wait.
  void AddReply(uint8_t flags, const lane::EndpointView& reply);
  void AddReturnedReply(uint8_t flags, const lane::EndpointView& reply);
  bool empty() const { return backlog_.empty() && clients_.empty(); }

  // Adds a round to the backlog for each client whose last one the switch has handled. Returns
  // whether one of those has delivered a reply.
  bool StartRounds(const lane::RingWriter& writer);
  // Writes as many replies as have room, and returns their number.
  size_t WriteBacklog(lane::RingWriter& writer);
  size_t backlog_size() const { return backlog_.size(); }
  // Removes all replies.
  void TakeAll(const std::function<void(uint8_t flags, const lane::EndpointView&)>& take_reply);

 private:
  struct Reply {
    size_t CountBytes() const {
      return sizeof(Reply) + results.size() * sizeof(Word) + payload.size();
    }

    uint8_t flags;
    lane::EndpointFrame fields;
    std::vector<Word> results;
    std::vector<std::byte> payload;
  };

  struct Client {
    // Never empty.
    std::deque<Reply> replies;
    // Since the start of the last round.
    size_t sent_count = 0;
    size_t returned_count = 0;
    // The lane's write count after that round, except for answers to challenges.
    uint32_t end_count = 0;
  };

  Reply CopyReply(uint8_t flags, const lane::EndpointView& reply);

  size_t& total_byte_count_;
  std::deque<Reply> backlog_;
  // By lane::EndpointFrame::client.
  std::map<Word, Client> clients_;
};

}  // namespace capsule::client
