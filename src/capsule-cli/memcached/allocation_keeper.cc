#include "memcached/allocation_keeper.h"

#include <netinet/in.h>
#include <sys/utsname.h>

#include "base/status.h"
#include "cli_limits/limits.h"

namespace capsule::memcached {
namespace {

// The allocation of a killed front end without a successor is reclaimed after this long.
constexpr uint32_t kAllocationTtlS = 600;

std::string MakeAllocationName(Address origin_address) {
  std::string name = "memcached " + origin_address.ToString();
  utsname host{};
  if (origin_address.ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET && uname(&host) == 0) {
    name.append(" on ").append(host.nodename);
  }
  return name;
}

absl::Status IgnoreNotFound(const absl::Status& status) {
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

}  // namespace

AllocationKeeper::AllocationKeeper(FrontEnd& front_end, AllocationKeeperOptions options)
    : front_end_(front_end),
      options_(std::move(options)),
      allocation_name_(MakeAllocationName(options_.origin_address)) {}

void AllocationKeeper::Maintain() {
  if (client_ != nullptr) HandleNotices();
  if (Clock::now() < next_action_time_ || !front_end_.HoldsLock()) return;
  if (!needs_allocation_ && !SendKeepAlive()) needs_allocation_ = may_have_leftovers_ = true;
  if (needs_allocation_) {
    const absl::Status status = CreateAllocation();
    needs_allocation_ = may_have_leftovers_ = !status.ok();
    if (status.ok()) {
      options_.report("the cache is in allocation " + FormatAllocationId(allocation_.GetId()));
    } else if (status.code() != reported_code_) {
      options_.report("every request goes to the origin until a cache can be created: " +
                      GetMessage(status));
    }
    reported_code_ = status.code();
  }
  next_action_time_ = Clock::now() + (needs_allocation_ ? kCreateRetryDelay : kKeepAliveInterval);
}

void AllocationKeeper::HandleNotices() {
  while (const std::optional<Notice> notice = client_->WaitForNotice({})) {
    options_.report(fmt::format("cache {} in epoch {}: {}", GetNoticeKindName(notice->kind),
                                notice->epoch, notice->reason));
    // A cache holds no data of its own.
    if (notice->kind == NoticeKind::kLost) allocation_.AdoptEpoch(notice->epoch);
    if (notice->kind == NoticeKind::kDeleted) {
      needs_allocation_ = true;
      next_action_time_ = {};
    }
  }
}

bool AllocationKeeper::SendKeepAlive() const {
  const auto channel = Channel::Open({.timeout = kKeepAliveTimeout});
  if (!channel.ok()) return true;
  const Outcome outcome = (*channel)->Call(allocation_, Program(), {.idempotent = true}).outcome;
  return outcome == Outcome::kReplied || outcome == Outcome::kThrottled ||
         outcome == Outcome::kLost;
}

absl::Status AllocationKeeper::CreateAllocation() {
  CAPSULE_ASSIGN_OR_RETURN(ClientOptions client_options, options_.load_client_options());
  client_options.timeout = std::min(client_options.timeout, kMaxCallTimeout);
  CAPSULE_ASSIGN_OR_RETURN(auto client, Client::Connect(std::move(client_options)));
  if (may_have_leftovers_) CAPSULE_RETURN_IF_ERROR(DeleteLeftovers(*client));
  CAPSULE_ASSIGN_OR_RETURN(allocation_, client->CreateAllocation({.name = allocation_name_,
                                                                  .tables = options_.tables,
                                                                  .ttl_s = kAllocationTtlS},
                                                                 {.tenant = options_.tenant}));
  front_end_.SetAllocation(allocation_);
  client_ = std::move(client);
  return absl::OkStatus();
}

// This process holds the origin's lock, so no other uses them.
absl::Status AllocationKeeper::DeleteLeftovers(Client& client) const {
  // Without a tenant, an operator would list those of all tenants. A tenant can name only itself.
  auto infos = client.ListAllocations({options_.tenant.empty() ? "default" : options_.tenant});
  if (absl::IsPermissionDenied(infos.status())) infos = client.ListAllocations({options_.tenant});
  if (!infos.ok()) return IgnoreNotFound(infos.status());
  for (const AllocationInfo& info : *infos) {
    if (info.spec.name != allocation_name_) continue;
    CAPSULE_RETURN_IF_ERROR(IgnoreNotFound(client.DeleteAllocation(info.id)));
  }
  return absl::OkStatus();
}

absl::Status AllocationKeeper::DeleteAllocation() {
  if (!allocation_) return absl::OkStatus();
  return IgnoreNotFound(client_->DeleteAllocation(allocation_.GetId()));
}

}  // namespace capsule::memcached
