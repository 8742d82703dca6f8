#include "gateway/binary/binary_subscriptions.hpp"

#include <fmt/format.h>

#include "gateway/limits.hpp"
#include "gateway/refusal.hpp"

namespace tandem::gateway {

void BinarySubscriptions::add(const from_client::Subscribe& subscribe, std::optional<Era> era) {
    if (subscriptions_.size() >= limits::subscriptions)
        throw Refusal(fmt::format("a connection may have {} subscriptions", limits::subscriptions));
    Subscription& added =
        subscriptions_.try_emplace(subscribe.id, outlet_, subscribe.id, era.has_value()).first->second;
    services_.feeds().add(added, std::string(subscribe.process), subscribe.after, era);
}

void BinarySubscriptions::resume() {
    for (auto& [id, subscription] : subscriptions_) services_.feeds().resume(subscription);
}

void BinarySubscriptions::stop(CallId id) {
    if (auto removed = subscriptions_.extract(id)) services_.feeds().remove(removed.mapped());
}

void BinarySubscriptions::stop_all() {
    for (auto& [id, subscription] : subscriptions_) services_.feeds().remove(subscription);
    subscriptions_.clear();
}

}  // namespace tandem::gateway
