#include "cluster/coordinator/requester.hpp"

#include "cluster/liveness/ring.hpp"

namespace tandem {
namespace {

constexpr std::chrono::seconds patience{8};
constexpr const char* unmade = "unknown: the map could not be changed in time; see `tandem status`";

}  // namespace

std::uint64_t Requester::request(const change::Any& change, Instant now, ChangeTerms terms) {
    Buffer bytes;
    std::visit([&](const auto& wanted) { wire::put_frame<change::Any>(bytes, wanted); }, change);
    const std::uint64_t id = mix(config_.incarnation, ++count_);
    pending_[id] = {.change = change, .encoded = std::string(bytes.view()), .terms = std::move(terms), .began = now};
    return id;
}

void Requester::on_refusal(const agent_frame::RefuseChange& refusal) {
    const auto found = pending_.find(refusal.id);
    // The request for a later map may yet be granted.
    if (found == pending_.end() || found->second.made || found->second.map_version != refusal.map_version) return;
    pending_.erase(found);
    shell_.on_change_done(refusal.id, std::string(refusal.reason));
}

void Requester::on_new_map(const Map* before, const Map& map) {
    for (auto& [id, pending] : pending_) {
        // A founding may start from a map that is older than the change.
        if (before != nullptr && before->founding != map.founding) pending.made.reset();
        if (!pending.made && std::ranges::count(map.changes_made, id) > 0) pending.made = {.version = map.version};
    }
}

void Requester::tick(const std::vector<BoxId>& council, const std::vector<BoxId>& neighbours, Instant now) {
    awaited_.clear();
    for (auto entry = pending_.begin(); entry != pending_.end();) {
        auto& [id, pending] = *entry;
        if (is_settled(pending, neighbours, now)) {
            shell_.on_change_done(id, std::nullopt);
        } else if (now - pending.began > patience) {
            shell_.on_change_done(id, pending.made ? change_is_pending : unmade);
        } else if (!pending.made && !pending.terms.is_wanted()) {
            shell_.on_change_done(id, std::string("unknown: ") + no_longer_wanted);
        } else if (!pending.made && is_overtaken(pending)) {
            shell_.on_change_done(id, change_is_overtaken);
        } else {
            if (!pending.made) repeat(id, pending, council, now);
            ++entry;
            continue;
        }
        entry = pending_.erase(entry);
    }
}

bool Requester::is_settled(Pending& pending, const std::vector<BoxId>& neighbours, Instant now) {
    if (!pending.made) return false;
    if (concerns_access(pending.change)) {
        const std::vector<BoxId> lacking = spread_.advance(*pending.made, now);
        awaited_.insert(lacking.begin(), lacking.end());
        if (!lacking.empty()) return false;
    }
    return maps_.is_saved(pending.made->version, neighbours);
}

bool Requester::is_overtaken(const Pending& pending) const {
    const MapPtr& map = maps_.newest();
    return map && pending.terms.version && pending.terms.version != version_for(*map, pending.change);
}

void Requester::repeat(std::uint64_t id, Pending& pending, const std::vector<BoxId>& council, Instant now) {
    if (now - pending.sent < config_.tuning.report && pending.map_version == maps_.version()) return;
    pending.map_version = maps_.version();
    pending.sent = now;
    for (const BoxId box : council) post_.send(box, agent_frame::RequestChange{id, maps_.version(), pending.encoded});
}

}  // namespace tandem
