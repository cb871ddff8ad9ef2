#include "replica/authorization.h"

#include "allocator_limits/limits.h"
#include "ledger/policy_table.h"
#include "replica/tenant_keys.h"

namespace capsule::replica {
namespace {

class ReplicaWatchGrant final : public WatchGrant {
 public:
  ReplicaWatchGrant(const WatchGrantParts& parts, Identity identity, bool is_redundant)
      : parts_(parts),
        identity_(std::move(identity)),
        group_(GetTenantGroup(identity_.tenant_name)),
        is_redundant_(is_redundant) {}

  Task<absl::Status> Open(const proto::ListAllocationsRequest& request, TimePoint deadline) {
    generation_ = parts_.tenants.GetGeneration(group_);
    CAPSULE_CO_ASSIGN_OR_RETURN(
        Caller caller, co_await Authenticate(parts_.tenants, identity_, deadline,
                                             /*accepts_revoked=*/!request.tokens().empty()));
    is_revocable_ = !caller.is_operator && !caller.is_revoked;
    CAPSULE_CO_RETURN_IF_ERROR(
        co_await parts_.allocation_api.SelectTenant(caller, request.tenant()));
    if (caller.tenant) tenant_id_ = caller.tenant->tenant().id();
    CAPSULE_CO_RETURN_IF_ERROR(co_await parts_.mirror.Synchronize());
    is_halted_ = !parts_.mirror.CheckNotHalted().ok();
    co_return absl::OkStatus();
  }

  std::optional<uint32_t> GetTenantId() const override { return tenant_id_; }
  bool IsTableComplete() const override { return !is_halted_; }

  bool NeedsConfirmation(bool has_tokens) const override {
    return !is_redundant_ || is_halted_ || MayBeRevoked(has_tokens);
  }

  Task<absl::Status> Confirm(bool has_tokens) override {
    return RunOn(parts_.main_context, ConfirmOnMainThread(has_tokens));
  }

 private:
  bool MayBeRevoked(bool has_tokens) const {
    // The lease first, because it is extended after the generations have risen.
    return is_revocable_ && ((has_tokens && !parts_.tenants.HasCacheLease()) ||
                             parts_.tenants.GetGeneration(group_) != generation_);
  }

  Task<absl::Status> ConfirmOnMainThread(bool has_tokens) {
    // The first list is as fresh as the grant.
    if (std::exchange(has_sent_message_, true)) {
      if (!is_redundant_) CAPSULE_CO_RETURN_IF_ERROR(parts_.mirror.CheckFreshness());
      if (is_halted_ && parts_.mirror.CheckNotHalted().ok()) {
        co_return absl::UnavailableError(
            "the halted ledger has resumed; watch again for a complete list");
      }
    }
    if (!MayBeRevoked(has_tokens)) co_return absl::OkStatus();
    const uint64_t generation = parts_.tenants.GetGeneration(group_);
    const auto caller =
        co_await Authenticate(parts_.tenants, identity_, Clock::now() + kMaxCallDuration);
    if (caller.ok()) generation_ = generation;
    // Only a message with tokens needs proof that the credential is valid.
    co_return has_tokens || absl::IsUnauthenticated(caller.status()) ? caller.status()
                                                                     : absl::OkStatus();
  }

  const WatchGrantParts parts_;
  const Identity identity_;
  const size_t group_;
  const bool is_redundant_;
  std::optional<uint32_t> tenant_id_;
  // False for the operator, and for a rotated credential, which gets only the tokens that it has.
  bool is_revocable_ = false;
  // Of the tenant's group before the credential was last found valid.
  uint64_t generation_ = 0;
  bool is_halted_ = false;
  bool has_sent_message_ = false;
};

}  // namespace

ResultTask<Caller> Authenticate(TenantDirectory& tenants, Identity identity, TimePoint deadline,
                                bool accepts_revoked) {
  Caller caller{identity.is_operator, nullptr, deadline};
  if (caller.is_operator) co_return caller;
  const auto tenant = co_await tenants.Find(identity.tenant_name, deadline);
  caller.is_revoked = tenant.ok() && (*tenant)->credential_nonce() != identity.credential_nonce;
  accepts_revoked &= tenant.ok() && IsNonceOfTenant(identity.credential_nonce, **tenant);
  if (absl::IsNotFound(tenant.status()) || (caller.is_revoked && !accepts_revoked))
    co_return allocator::MakeRevokedCredentialError();
  CAPSULE_CO_ASSIGN_OR_RETURN(caller.tenant, tenant);
  co_return caller;
}

ResultTask<std::unique_ptr<WatchGrant>> GrantWatch(WatchGrantParts parts, Identity identity,
                                                   proto::ListAllocationsRequest request,
                                                   TimePoint deadline) {
  auto grant = std::make_unique<ReplicaWatchGrant>(parts, std::move(identity), request.redundant());
  CAPSULE_CO_RETURN_IF_ERROR(co_await grant->Open(request, deadline));
  co_return std::unique_ptr<WatchGrant>(std::move(grant));
}

}  // namespace capsule::replica
