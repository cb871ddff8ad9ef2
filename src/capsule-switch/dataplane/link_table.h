// The links of a switch's gateway: which are admitted, read, scanned and ended.
//
// Invariants:
// 1. A link with a granted lane counts against the limit of lanes. Any other counts against its
//    source IP and expires, and the source with the most is the first to lose one.
// 2. A link is not read while its LinkBudget is overdrawn. The links of a source that are in this
//    state share that source's budget equally, and new connections come out of it too.
// 3. Only a link with output, or with a recent frame, is scanned. The others wait for a doorbell.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "dataplane/link_budget.h"
#include "dataplane/link_listener.h"
#include "relay/link.h"

namespace capsule::dataplane {

struct RemoteLane;

class GatewayLink {
 public:
  GatewayLink(FileDescriptor socket, Address source, TimePoint now)
      : link(relay::Side::kSwitch, std::move(socket)), source(source), budget(now) {}

  // LinkTable::Activate must follow new records and lanes.
  relay::Link link;
  const Address source;
  LinkBudget budget;
  // By stream ID.
  absl::flat_hash_map<uint32_t, RemoteLane*> lanes;
  // Of a tenant.
  std::optional<relay::Challenge> open_challenge;

 private:
  friend class LinkTable;

  uint32_t granted_lane_count_ = 0;
  // These two are set while that count is 0.
  std::list<GatewayLink*>::iterator laneless_position_;
  TimePoint expiry_time_;
  // Of the last send with a frame.
  TimePoint frame_time_;
  bool is_active_ = false;
  bool is_paused_ = false;
  bool has_ended_ = false;
};

// For the packet thread. No method blocks. Not thread-safe.
class LinkTable {
 public:
  static constexpr size_t kMaxLanelessLinkCount = 1024;
  static constexpr int64_t kSourceWorkPerMs = 250;
  // Enough for a host whose tenants all start at once.
  static constexpr int64_t kSourceCapacity = 2000 * kConnectionWork;

  struct Handlers {
    // Returns the frames that the link has put into rings with room, and that no call has counted.
    std::function<int64_t(GatewayLink&, TimePoint)> count_input_frames;
    // Precedes the link's destruction.
    std::function<void(GatewayLink&, TimePoint)> detach_lanes;
  };

  // It registers its sockets with `epoll`, which must outlive it, with their descriptors as the
  // event data.
  LinkTable(LinkListener listener, const FileDescriptor& epoll, Handlers handlers);
  // Sends the lanes' last frames.
  ~LinkTable();

  bool empty() const { return links_.empty(); }
  GatewayLink* FindLink(int descriptor) const;
  int listener_descriptor() const { return listener_.descriptor(); }

  void AcceptLink(TimePoint now);
  // Ignores a closed socket.
  void AddLink(FileDescriptor socket, Address source, TimePoint now);
  void Receive(GatewayLink& link, relay::Link::RecordHandler handle_record, TimePoint now);
  // `change` is 1 or -1.
  void CountGrantedLane(GatewayLink& link, int change, TimePoint now);
  // The link may have output.
  void Activate(GatewayLink& link) {
    if (!std::exchange(link.is_active_, true)) active_links_.push_back(&link);
  }

  // The only method that destroys links.
  void Send(TimePoint now);
  TimePoint GetWakeTime() const;

 private:
  struct Source {
    explicit Source(TimePoint now) : budget(kSourceCapacity, kSourceCapacity, now) {}

    WorkBudget budget;
    // Oldest first.
    std::list<GatewayLink*> laneless_links;
    uint32_t link_count = 0;
    uint32_t paused_count = 0;
    bool is_blocked = false;
  };

  bool Control(int operation, int descriptor) const;
  // Also refills its budget.
  Source& GetSource(uint32_t ip, TimePoint now);
  void AddLanelessLink(GatewayLink& link, TimePoint now);
  // Returns whether the link is still overdrawn after its share of its source's budget.
  bool PayDebt(GatewayLink& link, TimePoint now);
  void ResumeLinks(TimePoint now);
  void CheckSources(TimePoint now);
  void EndLink(GatewayLink& link);
  void RemoveLink(GatewayLink& link, TimePoint now);

  const FileDescriptor& epoll_;
  const Handlers handlers_;
  const LinkListener listener_;
  const size_t max_laneless_count_;
  // By descriptor.
  absl::flat_hash_map<int, std::unique_ptr<GatewayLink>> links_;
  // By IP: those with a link, or whose budget is not full.
  absl::node_hash_map<uint32_t, Source> sources_;
  std::vector<uint32_t> blocked_ips_;
  size_t laneless_count_ = 0;
  std::vector<GatewayLink*> active_links_;
  std::vector<GatewayLink*> paused_links_;
  std::vector<GatewayLink*> ended_links_;
  TimePoint resume_time_ = TimePoint::max();
  TimePoint source_check_time_ = TimePoint::max();
  const std::unique_ptr<relay::Link::ReceiveBuffer> receive_buffer_ =
      std::make_unique_for_overwrite<relay::Link::ReceiveBuffer>();
};

}  // namespace capsule::dataplane
