#include "replica/tenant_directory.h"

#include <list>

#include "store/store_fixture.h"

namespace capsule::replica {
namespace {

class TenantDirectoryTest : public store::StoreFixture {
 protected:
  template <typename Value>
  Value RunTask(ResultTask<Value> task) {
    return RunCall<absl::StatusOr<Value>>([&](auto callback) {
             asio::co_spawn(io_context_, std::move(task),
                            [callback](const std::exception_ptr&, absl::StatusOr<Value> result) {
                              callback(std::move(result));
                            });
           })
        .value();
  }

  // Each stands for one replica.
  TenantDirectory& StartDirectory() {
    TenantDirectory& tenants = directories_.emplace_back(io_context_, *client_, fleet_);
    tenants.Start();
    return tenants;
  }

  uint32_t CreateTenant(TenantDirectory& tenants, const std::string& name) {
    proto::PutTenantRequest request;
    request.set_request_id(std::to_string(++request_count_));
    request.mutable_tenant()->set_name(name);
    return RunTask(tenants.Put(request, deadline_)).tenant().id();
  }

  const TimePoint deadline_ = Clock::now() + std::chrono::seconds(60);
  std::list<TenantDirectory> directories_;
  int request_count_ = 0;
};

// The replicas delete the allocations of a tenant that counts as deleted.
TEST_F(TenantDirectoryTest, ALateDeletionSparesTheNextTenantOfTheSameName) {
  TenantDirectory& tenants = StartDirectory();
  const uint32_t first_id = CreateTenant(tenants, "alpha");
  ASSERT_EQ(RunTask(tenants.Delete("alpha", first_id, deadline_)), first_id);
  // This is the record that a stale read returns after the second tenant's creation.
  EXPECT_FALSE(RunTask(tenants.IsDeleted("alpha", first_id + 1, deadline_)));
  const uint32_t second_id = CreateTenant(tenants, "alpha");
  ASSERT_NE(second_id, first_id);

  EXPECT_EQ(RunTask(tenants.Delete("alpha", first_id, deadline_)), first_id);
  EXPECT_TRUE(RunTask(tenants.IsDeleted("alpha", first_id, deadline_)));
  EXPECT_FALSE(RunTask(tenants.IsDeleted("alpha", second_id, deadline_)));
}

TEST_F(TenantDirectoryTest, RemembersEveryDeletedTenantOfAName) {
  TenantDirectory& first = StartDirectory();
  TenantDirectory& second = StartDirectory();
  std::vector<uint32_t> deleted_ids;
  // In the last round, `first` still has reserved IDs below that of the previous tenant.
  for (TenantDirectory* creator : {&first, &second, &first}) {
    const uint32_t id = CreateTenant(*creator, "alpha");
    for (const uint32_t deleted_id : deleted_ids) EXPECT_GT(id, deleted_id);
    EXPECT_FALSE(RunTask(second.IsDeleted("alpha", id, deadline_)));
    deleted_ids.push_back(RunTask(creator->Delete("alpha", id, deadline_)));
    for (const uint32_t deleted_id : deleted_ids) {
      EXPECT_TRUE(RunTask(second.IsDeleted("alpha", deleted_id, deadline_))) << deleted_id;
    }
  }
}

TEST_F(TenantDirectoryTest, ATenantWithARecordIsLiveWhateverItsId) {
  proto::TenantRecord record;
  record.mutable_tenant()->set_id(80);
  const std::string key = "capsule/tenants/alpha";
  const std::string cached_value = record.SerializeAsString();
  CommitOrFail({key, std::nullopt, {{key, cached_value}}, {}});
  TenantDirectory& tenants = StartDirectory();
  ASSERT_EQ(RunTask(tenants.Find("alpha", deadline_))->tenant().id(), 80);
  record.set_deleted_tenant_id(80);
  record.mutable_tenant()->set_id(3);
  CommitOrFail({key, cached_value, {{key, record.SerializeAsString()}}, {}});
  EXPECT_FALSE(RunTask(tenants.IsDeleted("alpha", 3, deadline_)));
}

}  // namespace
}  // namespace capsule::replica
