#include "agent/link_log.h"

#include <spdlog/spdlog.h>

namespace capsule::agent {
namespace {

std::string_view DescribeLinkEnd(relay::EndReason reason) {
  switch (reason) {
    case relay::EndReason::kStreamEnded:
    case relay::EndReason::kOtherSource:
    case relay::EndReason::kLinkClosed:
      break;
    case relay::EndReason::kLinkBroken:
      return "TCP delivers nothing although the switch answers by UDP; check the firewalls, "
             "proxies "
             "and MTU of the path";
    case relay::EndReason::kLinkSilent:
      return "the switch answers neither by TCP nor by UDP";
    case relay::EndReason::kNoGreeting:
      return "no switch answers on that TCP port, so new channels and endpoints use plain UDP";
    case relay::EndReason::kOtherVersion:
      return "the switch has another link version, so tenants use plain UDP until both are "
             "upgraded";
    case relay::EndReason::kNoResources:
      return "the agent lacks descriptors";
  }
  return "the connection was closed or timed out";
}

}  // namespace

void LinkLog::ReportEnd(Word switch_address, relay::EndReason reason, size_t lane_count) {
  if (!AdmitLine(switch_address, reason, lane_count, Clock::now())) return;
  spdlog::warn("the link to {} has ended with {} lanes: {}",
               wire::UnpackAddress(switch_address).ToString(), lane_count, DescribeLinkEnd(reason));
}

bool LinkLog::AdmitLine(Word switch_address, relay::EndReason reason, size_t lane_count,
                        TimePoint now) {
  // An idle link.
  if (reason == relay::EndReason::kLinkClosed && lane_count == 0) return false;
  const std::scoped_lock lock(mutex_);
  TimePoint& next_line_time = next_line_times_[reason];
  if (now < next_line_time) return false;
  if (now >= clear_time_) {
    laneless_lines_.clear();
    clear_time_ = now + kLanelessRepeatInterval;
  }
  if (lane_count == 0 && !laneless_lines_.emplace(switch_address, reason).second) return false;
  next_line_time = now + std::chrono::seconds(1);
  return true;
}

}  // namespace capsule::agent
