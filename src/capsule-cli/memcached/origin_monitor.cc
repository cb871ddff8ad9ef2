#include "memcached/origin_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "cli_limits/limits.h"

namespace capsule::memcached {
namespace {

// The origin's internal clock, in which `oldest` is given, is its uptime plus this.
constexpr int64_t kUptimeOffsetS = 60;
constexpr std::string_view kConnectionsRequest = "stats conns\r\n";
// Only a lenient origin accepts the leading space.
constexpr std::string_view kSettingsRequest = " mn\r\nstats\r\nstats settings\r\n";

std::string FormatAddress(Address address) { return "tcp:" + address.ToString(); }

int64_t ParseStat(std::string_view value) { return ParseInteger<int64_t>(value).value_or(0); }

}  // namespace

absl::StatusOr<std::unique_ptr<TcpStream>> ConnectToOrigin(Address address) {
  CAPSULE_ASSIGN_OR_RETURN(auto stream, TcpStream::Connect(address));
  stream->SetReceiveTimeout(kLockReplyTimeout);
  return stream;
}

absl::Status OriginMonitor::Connect() {
  // An origin at its connection limit needs the slot.
  stream_.reset();
  CAPSULE_ASSIGN_OR_RETURN(stream_, ConnectToOrigin(origin_address_));
  return absl::OkStatus();
}

absl::StatusOr<OriginMonitor::Stats> OriginMonitor::ReadStats() {
  Stats stats;
  CAPSULE_ASSIGN_OR_RETURN(std::string_view line, stream_->ReadLine());
  while (line != "END") {
    std::string_view fields = line;
    if (TakeToken(fields) != "STAT") return MakeReplyError(line);
    const std::string name(TakeToken(fields));
    stats[name] = TakeToken(fields);
    CAPSULE_ASSIGN_OR_RETURN(line, stream_->ReadLine());
  }
  return stats;
}

absl::StatusOr<OriginMonitor::Connections> OriginMonitor::ListConnections() {
  // The names are "<descriptor>:<field>".
  CAPSULE_ASSIGN_OR_RETURN(const Stats stats, ReadStats());
  Connections connections;
  for (const auto& [name, address] : stats) {
    if (!name.ends_with(":addr") || !address.starts_with("tcp")) continue;
    const std::string descriptor = name.substr(0, name.find(':'));
    const auto state = stats.find(descriptor + ":state");
    const auto idle_time = stats.find(descriptor + ":secs_since_last_cmd");
    if (state == stats.end() || idle_time == stats.end()) return MakeReplyError(name);
    if (state->second == "conn_listening") continue;
    connections[address] = state->second == "conn_swallow" &&
                           std::chrono::seconds(ParseStat(idle_time->second)) < kMarkLifetime;
  }
  return connections;
}

absl::StatusOr<std::vector<std::string>> OriginMonitor::ListMarks() {
  check_time_ = Clock::now();
  stream_->output().append(kConnectionsRequest);
  CAPSULE_RETURN_IF_ERROR(stream_->Flush());
  CAPSULE_ASSIGN_OR_RETURN(const Connections connections, ListConnections());
  std::vector<std::string> addresses;
  suspects_.clear();
  for (const auto& [address, has_recent_mark] : connections) {
    if (has_recent_mark) {
      addresses.push_back(fmt::format("{:?}", address));
    } else {
      suspects_[address] = 0;
    }
  }
  ResetHalfOpenSuspects();
  return addresses;
}

void OriginMonitor::ResetHalfOpenSuspects() {
  if (check_time_ < next_reset_time_) return;
  next_reset_time_ = check_time_ + kSuspectResetInterval;
  const uint32_t local_ip = stream_->GetLocalAddress().ip;
  for (auto& [address, reset_count] : suspects_) {
    const absl::StatusOr<Address> source = Address::Parse(address.substr(address.find(':') + 1));
    if (source.ok() && source->ip == local_ip && reset_count < kMaxSuspectResetCount &&
        ResetHalfOpenConnection(*source, origin_address_)) {
      ++reset_count;
    }
  }
}

absl::Status OriginMonitor::TakeOver() {
  is_taking_over_ = true;
  next_settings_time_ = {};
  coherence_.SuspendFills(Clock::now());
  // stream_ is a suspect too, under an unknown address if that was translated.
  return Connect();
}

absl::Status OriginMonitor::StartCheck() {
  {
    const std::scoped_lock lock(mutex_);
    for (const std::string& address : std::exchange(failed_addresses_, {})) suspects_[address] = 0;
  }
  check_time_ = Clock::now();
  checked_flush_count_ = delayed_flush_count_;
  // A suspect may have scheduled a flush.
  if (!suspects_.empty() || checked_flush_count_ > 0) next_settings_time_ = {};
  if (!suspects_.empty()) stream_->output().append(kConnectionsRequest);
  if (check_time_ >= next_settings_time_) stream_->output().append(kSettingsRequest);
  return stream_->Flush();
}

absl::Status OriginMonitor::FinishCheck() {
  if (!suspects_.empty()) CAPSULE_RETURN_IF_ERROR(CheckSuspects());
  if (check_time_ >= next_settings_time_) CAPSULE_RETURN_IF_ERROR(ReadSettings());
  delayed_flush_count_ -= checked_flush_count_;
  for (uint32_t index = 0; index < checked_flush_count_; ++index) coherence_.EndFlush();
  return absl::OkStatus();
}

absl::Status OriginMonitor::CheckSuspects() {
  CAPSULE_ASSIGN_OR_RETURN(const Connections connections, ListConnections());
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(suspects_, [&](const auto& suspect) {
      return !connections.contains(suspect.first) || own_addresses_.contains(suspect.first);
    });
    suspect_addresses_ = fmt::to_string(fmt::join(std::views::keys(suspects_), ","));
  }
  // The suspension outlasts the lease that follows this check. The last suspect may have written
  // just before it ended, so that discards the pending fills too.
  coherence_.SuspendFills(Clock::now() + (suspects_.empty() ? Duration() : kLockLeaseDuration));
  ResetHalfOpenSuspects();
  return absl::OkStatus();
}

absl::Status OriginMonitor::ReadSettings() {
  CAPSULE_ASSIGN_OR_RETURN(const std::string_view line, stream_->ReadLine());
  if (line != "MN" && line != "ERROR") return MakeReplyError(line);
  dialect_ = line == "MN" ? Dialect::kLenient : Dialect::kStrict;
  CAPSULE_ASSIGN_OR_RETURN(Stats stats, ReadStats());
  CAPSULE_ASSIGN_OR_RETURN(Stats settings, ReadStats());
  const TimePoint now = Clock::now();
  next_settings_time_ = now + kSettingsReadInterval;
  expiry_detector_.RecordOriginTime(ParseStat(stats["uptime"]));
  if (std::exchange(is_taking_over_, false) && stats["curr_items"] != "0") {
    coherence_.AddUnknownRecacheOffers();
  }
  has_extstore_ = stats.contains("extstore_limit_maxbytes");
  connection_limit_ =
      std::max<int64_t>(ParseStat(settings["maxconns"]) - ParseStat(stats["reserved_fds"]), 0);
  const int64_t flush_time_s = ParseStat(settings["oldest"]);
  const std::chrono::seconds delay(flush_time_s - ParseStat(stats["uptime"]) - kUptimeOffsetS);
  if (delay.count() <= 0) return absl::OkStatus();
  const TimePoint start = check_time_ + delay - kOriginClockError;
  const TimePoint end = now + delay + kSuspensionMargin;
  // memcached keeps only the time of the latest flush_all.
  if (std::exchange(flush_time_s_, flush_time_s) == flush_time_s) {
    coherence_.ScheduleFlush(now, start, end);
  } else {
    coherence_.ReplaceFlush(start, end);
  }
  return absl::OkStatus();
}

std::string OriginMonitor::GetSuspectAddresses() {
  const std::scoped_lock lock(mutex_);
  return suspect_addresses_;
}

void OriginMonitor::AddOwnConnection(Address local_address) {
  const std::scoped_lock lock(mutex_);
  own_addresses_.insert(FormatAddress(local_address));
}

void OriginMonitor::RemoveOwnConnection(Address local_address, bool has_unanswered_writes) {
  const std::scoped_lock lock(mutex_);
  own_addresses_.erase(FormatAddress(local_address));
  if (has_unanswered_writes) failed_addresses_.push_back(FormatAddress(local_address));
}

}  // namespace capsule::memcached
