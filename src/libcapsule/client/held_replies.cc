#include "client/held_replies.h"

#include <algorithm>

namespace capsule::client {
namespace {

// A round has this many replies for each that the last one has delivered, and at least one.
constexpr size_t kRoundGrowthFactor = 4;

}  // namespace

HeldReplies::Reply HeldReplies::CopyReply(uint8_t flags, const lane::EndpointView& reply) {
  Reply copy{flags,
             *reply.frame,
             {reply.results.begin(), reply.results.end()},
             {reply.payload.begin(), reply.payload.end()}};
  total_byte_count_ += copy.CountBytes();
  return copy;
}

void HeldReplies::AddReply(uint8_t flags, const lane::EndpointView& reply) {
  const auto client = clients_.find(reply.frame->client);
  (client == clients_.end() ? backlog_ : client->second.replies).push_back(CopyReply(flags, reply));
}

void HeldReplies::AddReturnedReply(uint8_t flags, const lane::EndpointView& reply) {
  Client& client = clients_[reply.frame->client];
  // It is older than those that were not in the last round.
  const auto index = static_cast<ptrdiff_t>(client.returned_count++);
  client.replies.insert(client.replies.begin() + index, CopyReply(flags, reply));
}

bool HeldReplies::StartRounds(const lane::RingWriter& writer) {
  // The switch returns a reply before it releases it.
  const uint32_t released_count = writer.GetReleasedCount();
  bool has_delivered = false;
  for (auto entry = clients_.begin(); entry != clients_.end();) {
    Client& client = entry->second;
    if (client.sent_count == 0 || static_cast<int32_t>(released_count - client.end_count) >= 0) {
      const size_t delivered_count =
          client.sent_count - std::min(client.sent_count, std::exchange(client.returned_count, 0));
      has_delivered |= delivered_count > 0;
      client.sent_count =
          std::clamp<size_t>(kRoundGrowthFactor * delivered_count, 1, client.replies.size());
      for (size_t count = 0; count < client.sent_count; ++count, client.replies.pop_front())
        backlog_.push_back(std::move(client.replies.front()));
      client.end_count = writer.write_count() + backlog_.size();
    }
    entry = client.replies.empty() ? clients_.erase(entry) : std::next(entry);
  }
  return has_delivered;
}

size_t HeldReplies::WriteBacklog(lane::RingWriter& writer) {
  size_t count = 0;
  for (; !backlog_.empty() && writer.HasRoom(); ++count, backlog_.pop_front()) {
    const Reply& reply = backlog_.front();
    total_byte_count_ -= reply.CountBytes();
    lane::WriteEndpointReply(writer, lane::FrameType::kEndpointReply, reply.flags, reply.fields,
                             reply.results, reply.payload);
  }
  return count;
}

void HeldReplies::TakeAll(
    const std::function<void(uint8_t flags, const lane::EndpointView&)>& take_reply) {
  const auto take_replies = [&](const std::deque<Reply>& replies) {
    for (const Reply& reply : replies) {
      total_byte_count_ -= reply.CountBytes();
      take_reply(reply.flags, {&reply.fields, {}, reply.results, reply.payload});
    }
  };
  for (const auto& [word, client] : std::exchange(clients_, {})) take_replies(client.replies);
  take_replies(std::exchange(backlog_, {}));
}

}  // namespace capsule::client
