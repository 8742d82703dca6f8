#include "cluster/requester.hpp"

#include "cluster/ring.hpp"

namespace tandem {
namespace {

constexpr std::chrono::seconds patience{8};

}  // namespace

std::uint64_t Requester::request(const change::Any& change, Instant now) {
    Buffer bytes;
    std::visit([&](const auto& wanted) { wire::put_frame<change::Any>(bytes, wanted); }, change);
    const std::uint64_t id = mix(config_.incarnation, ++count_);
    pending_[id] = {.change = std::string(bytes.view()), .began = now};
    return id;
}

void Requester::on_refusal(const agent_frame::RefuseChange& refusal) {
    const auto found = pending_.find(refusal.id);
    // The request for a later map may yet be granted.
    if (found == pending_.end() || found->second.map_version != refusal.map_version) return;
    pending_.erase(found);
    shell_.on_change_done(refusal.id, std::string(refusal.reason));
}

void Requester::on_new_map(const Map& map) {
    for (const std::uint64_t id : map.changes_made) {
        if (pending_.erase(id) > 0) shell_.on_change_done(id, std::nullopt);
    }
}

void Requester::tick(const std::vector<BoxId>& council, std::uint64_t map_version, Instant now) {
    for (auto entry = pending_.begin(); entry != pending_.end();) {
        auto& [id, pending] = *entry;
        if (now - pending.began > patience) {
            shell_.on_change_done(id, "unknown: the map could not be changed in time; see `tandem status`");
            entry = pending_.erase(entry);
            continue;
        }
        if (now - pending.sent >= config_.tuning.report || pending.map_version != map_version) {
            pending.map_version = map_version;
            pending.sent = now;
            for (const BoxId box : council)
                post_.send(box, agent_frame::RequestChange{id, map_version, pending.change});
        }
        ++entry;
    }
}

}  // namespace tandem
