#include "runtime/state/producer_names.hpp"

#include <algorithm>

#include "protocol/expiring_producer.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

void ProducerNames::add(ProducerId producer, std::string_view name) {
    // Without its name, an expiring producer's numbers would stay for good.
    const bool is_needed = expiry_of_producer(name) != WallTime::max();
    if (is_needed || names_.size() < limits::producer_names) insert(producer, name);
}

void ProducerNames::insert(ProducerId producer, std::string_view name) {
    const WallTime expiry = expiry_of_producer(name);
    if (!names_.try_emplace(producer, name).second || expiry == WallTime::max()) return;
    expiries_.emplace(producer, expiry);
    earliest_expiry_ = std::min(earliest_expiry_, expiry);
}

void ProducerNames::forget(ProducerId producer) {
    names_.erase(producer);
    if (expiries_.erase(producer) != 0) find_earliest_expiry();
}

void ProducerNames::forget_expired(WallTime by) {
    std::erase_if(names_, [&](const auto& named) { return has_expired(named.first, by); });
    boost::unordered::erase_if(expiries_, [&](const auto& expiring) { return expiring.second <= by; });
    find_earliest_expiry();
}

void ProducerNames::find_earliest_expiry() {
    earliest_expiry_ = WallTime::max();
    for (const auto& [producer, expiry] : expiries_) earliest_expiry_ = std::min(earliest_expiry_, expiry);
}

std::string_view ProducerNames::of(ProducerId producer) const {
    const auto found = names_.find(producer);
    return found == names_.end() ? std::string_view() : found->second;
}

void ProducerNames::save(Buffer& out) const {
    wire::put(out, names_.size());
    for (const auto& [producer, name] : names_) wire::put(out, producer, name);
}

void ProducerNames::load(wire::Reader& in) {
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        const auto producer = in.get<ProducerId>();
        insert(producer, in.get<ByteView>());
    }
}

}  // namespace tandem::runtime
