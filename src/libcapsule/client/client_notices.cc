// Gives a binding the notice queue of a Client.
#include "client/client_impl.h"

namespace capsule::client {

NoticeQueue& NoticeQueue::GetQueue(Client& client) { return *client.impl_->notices; }

}  // namespace capsule::client
