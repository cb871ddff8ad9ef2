#include "replica/tenant_directory.h"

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
};

// The replicas delete the allocations of a tenant that counts as deleted.
TEST_F(TenantDirectoryTest, ALateDeletionSparesTheNextTenantOfTheSameName) {
  TenantDirectory tenants(io_context_, *client_, fleet_);
  tenants.Start();
  const TimePoint deadline = Clock::now() + std::chrono::seconds(60);
  const auto create_tenant = [&](const char* request_id) {
    proto::PutTenantRequest request;
    request.set_request_id(request_id);
    request.mutable_tenant()->set_name("alpha");
    return RunTask(tenants.Put(request, deadline)).tenant().id();
  };
  const uint32_t first_id = create_tenant("first");
  ASSERT_EQ(RunTask(tenants.Delete("alpha", first_id, deadline)), first_id);
  // This is the record that a stale read returns after the second tenant's creation.
  EXPECT_FALSE(RunTask(tenants.IsDeleted("alpha", first_id + 1, deadline)));
  const uint32_t second_id = create_tenant("second");
  ASSERT_NE(second_id, first_id);

  EXPECT_EQ(RunTask(tenants.Delete("alpha", first_id, deadline)), first_id);
  EXPECT_TRUE(RunTask(tenants.IsDeleted("alpha", first_id, deadline)));
  EXPECT_FALSE(RunTask(tenants.IsDeleted("alpha", second_id, deadline)));
}

}  // namespace
}  // namespace capsule::replica
