#include "dataplane/link_table.h"

#include <sys/epoll.h>

#include "base/descriptor_limit.h"
#include "switch_limits/limits.h"

namespace capsule::dataplane {

LinkTable::LinkTable(LinkListener listener, const FileDescriptor& epoll, Handlers handlers)
    : epoll_(epoll),
      handlers_(std::move(handlers)),
      listener_(std::move(listener)),
      max_laneless_count_(std::min<size_t>(kMaxLanelessLinkCount, GetDescriptorLimit() / 16)) {
  Control(EPOLL_CTL_ADD, listener_.descriptor());
}

LinkTable::~LinkTable() {
  for (const auto& [descriptor, link] : links_) {
    while (link->link.SendNow() > 0) {
    }
  }
}

bool LinkTable::Control(int operation, int descriptor) const {
  epoll_event event{EPOLLIN, {.fd = descriptor}};
  return epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0;
}

GatewayLink* LinkTable::FindLink(int descriptor) const {
  const auto entry = links_.find(descriptor);
  return entry == links_.end() ? nullptr : entry->second.get();
}

LinkTable::Source& LinkTable::GetSource(uint32_t ip, TimePoint now) {
  source_check_time_ = std::min(source_check_time_, now + kLinkSourceCheckInterval);
  Source& source = sources_.try_emplace(ip, now).first->second;
  source.budget.Refill(kSourceWorkPerMs, now);
  return source;
}

// ---- Admission ----

void LinkTable::AcceptLink(TimePoint now) {
  Address address;
  FileDescriptor socket = listener_.Accept(address);
  if (!socket.is_open()) return;
  Source& source = GetSource(address.ip, now);
  source.budget.Add(-kConnectionWork);
  if (source.budget.balance() >= 0) return AddLink(std::move(socket), address, now);
  if (std::exchange(source.is_blocked, true)) return;
  blocked_ips_.push_back(address.ip);
  listener_.BlockSources(blocked_ips_);
}

void LinkTable::AddLink(FileDescriptor socket, Address source, TimePoint now) {
  const int descriptor = socket.get();
  if (IsDescriptorScarce(descriptor) || !Control(EPOLL_CTL_ADD, descriptor)) return;
  GatewayLink& link =
      *(links_[descriptor] = std::make_unique<GatewayLink>(std::move(socket), source, now));
  ++GetSource(source.ip, now).link_count;
  link.link.AddRecord(relay::RecordType::kGreeting, /*stream_id=*/0, relay::kGreetingWord);
  Activate(link);
  AddLanelessLink(link, now);
}

void LinkTable::AddLanelessLink(GatewayLink& link, TimePoint now) {
  std::list<GatewayLink*>& links = GetSource(link.source.ip, now).laneless_links;
  link.laneless_position_ = links.insert(links.end(), &link);
  link.expiry_time_ = now + kLanelessLinkTimeout;
  ++laneless_count_;
}

void LinkTable::CountGrantedLane(GatewayLink& link, int change, TimePoint now) {
  if (link.granted_lane_count_ == 0) {
    sources_.at(link.source.ip).laneless_links.erase(link.laneless_position_);
    --laneless_count_;
  }
  link.granted_lane_count_ += change;
  if (link.granted_lane_count_ == 0) AddLanelessLink(link, now);
}

// ---- Input ----

void LinkTable::Receive(GatewayLink& link, relay::Link::RecordHandler handle_record,
                        TimePoint now) {
  link.budget.ChargeReceive(link.link.Receive(*receive_buffer_, handle_record));
  Activate(link);
  if (link.budget.balance() >= 0) [[likely]] {
    return;
  }
  link.budget.CreditFrames(handlers_.count_input_frames(link, now));
  Source& source = GetSource(link.source.ip, now);
  ++source.paused_count;
  if (!PayDebt(link, now)) return;
  Control(EPOLL_CTL_DEL, link.link.descriptor());
  link.is_paused_ = true;
  paused_links_.push_back(&link);
  resume_time_ = std::min(resume_time_, now + kLinkResumeInterval);
}

bool LinkTable::PayDebt(GatewayLink& link, TimePoint now) {
  Source& source = GetSource(link.source.ip, now);
  link.budget.Refill(link.granted_lane_count_ > 0 ? LinkBudget::kWorkPerMs : 0, now);
  const int64_t share = source.budget.balance() / source.paused_count;
  const int64_t payment = std::max<int64_t>(std::min(share, -link.budget.balance()), 0);
  source.budget.Add(-payment);
  link.budget.Add(payment);
  if (link.budget.balance() < 0) return true;
  --source.paused_count;
  return false;
}

void LinkTable::ResumeLinks(TimePoint now) {
  std::erase_if(paused_links_, [&](GatewayLink* link) {
    link->is_paused_ = PayDebt(*link, now);
    if (!link->is_paused_ && !Control(EPOLL_CTL_ADD, link->link.descriptor())) EndLink(*link);
    return !link->is_paused_;
  });
  resume_time_ = paused_links_.empty() ? TimePoint::max() : now + kLinkResumeInterval;
}

// ---- Output and removal ----

void LinkTable::Send(TimePoint now) {
  std::erase_if(active_links_, [&](GatewayLink* link) {
    if (const size_t frame_count = link->link.Send(now); frame_count > 0) {
      link->frame_time_ = now;
      link->budget.CreditFrames(static_cast<int64_t>(frame_count));
    }
    if (link->link.has_failed()) [[unlikely]] {
      EndLink(*link);
    }
    if (now < link->frame_time_ + kLaneIdleCheckInterval ||
        link->link.GetSendTime() != TimePoint::max()) {
      return false;
    }
    // The pipeline writes to the lanes on this thread, so no frame can come in between.
    link->link.RequestDoorbells();
    link->is_active_ = false;
    return true;
  });
  if (now >= resume_time_) ResumeLinks(now);
  if (now >= source_check_time_) CheckSources(now);
  for (; !ended_links_.empty(); ended_links_.pop_back()) RemoveLink(*ended_links_.back(), now);
  while (laneless_count_ > max_laneless_count_) {
    const auto largest = std::ranges::max_element(
        sources_, {}, [](const auto& entry) { return entry.second.laneless_links.size(); });
    RemoveLink(*largest->second.laneless_links.front(), now);
  }
}

void LinkTable::CheckSources(TimePoint now) {
  source_check_time_ = TimePoint::max();
  absl::erase_if(sources_, [&](auto& entry) {
    Source& source = entry.second;
    source.budget.Refill(kSourceWorkPerMs, now);
    source.is_blocked &= source.budget.balance() < kConnectionWork;
    for (GatewayLink* link : source.laneless_links) {
      if (now < link->expiry_time_) break;
      EndLink(*link);
    }
    if (!source.laneless_links.empty() || !source.budget.is_full())
      source_check_time_ = now + kLinkSourceCheckInterval;
    return source.link_count == 0 && source.budget.is_full();
  });
  const auto is_unblocked = [&](uint32_t ip) {
    const auto source = sources_.find(ip);
    return source == sources_.end() || !source->second.is_blocked;
  };
  if (std::erase_if(blocked_ips_, is_unblocked) > 0) listener_.BlockSources(blocked_ips_);
}

void LinkTable::EndLink(GatewayLink& link) {
  if (!std::exchange(link.has_ended_, true)) ended_links_.push_back(&link);
}

void LinkTable::RemoveLink(GatewayLink& link, TimePoint now) {
  handlers_.detach_lanes(link, now);
  Source& source = GetSource(link.source.ip, now);
  source.budget.Add(std::min<int64_t>(link.budget.balance(), 0));
  source.laneless_links.erase(link.laneless_position_);
  --laneless_count_;
  --source.link_count;
  if (link.is_paused_) source.paused_count -= std::erase(paused_links_, &link);
  std::erase(active_links_, &link);
  Control(EPOLL_CTL_DEL, link.link.descriptor());
  links_.erase(link.link.descriptor());
}

TimePoint LinkTable::GetWakeTime() const {
  TimePoint wake_time = std::min(resume_time_, source_check_time_);
  for (const GatewayLink* link : active_links_)
    wake_time = std::min(wake_time, link->link.GetSendTime());
  return wake_time;
}

}  // namespace capsule::dataplane
