#include "control/change_desk.hpp"

#include <fmt/core.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration recovery_limit = 10s;
constexpr Duration reminder_gap = 200ms;

ChangeResult refused(std::string why) {
    return {.kind = ChangeResult::Kind::refused, .detail = std::move(why)};
}

}  // namespace

void ChangeDesk::submit(const change::Any& change, Done done, Instant now) {
    const auto* recover = std::get_if<change::Recover>(&change);
    if (recover != nullptr) return begin_recovery(*recover, std::move(done), now);
    requested_[agent_.request(change, now)] = std::move(done);
}

// Answered in `tick`, because the agent may end a request before it has returned the request's id.
void ChangeDesk::on_change_done(std::uint64_t id, const std::optional<std::string>& refusal) {
    ended_.emplace_back(id, refusal);
}

void ChangeDesk::begin_recovery(const change::Recover& recover, Done done, Instant now) {
    if (recovery_) return done(refused("another recovery is under way"));
    const Map known{.boxes = seats_.boxes()};
    std::vector<BoxId> gone;
    for (const std::string& name : recover.gone) {
        const std::optional<BoxId> box = find_box(known, name);
        if (!box) return done(refused(fmt::format("there is no box named {}", name)));
        if (agent_.hears_of(*box, now)) return done(refused(fmt::format("{} is running, so it is not gone", name)));
        gone.push_back(*box);
    }
    if (seats_.has_quorum(now) && agent_.in_touch(now)) {
        requested_[agent_.request(recover, now)] = std::move(done);
        return;
    }
    if (gone.empty()) return done(refused("the cluster has no quorum: name the boxes that are gone"));
    recovery_ = {.gone = std::move(gone), .done = std::move(done), .deadline = now + recovery_limit};
}

void ChangeDesk::tick(Instant now) {
    const MapPtr& map = agent_.newest();
    for (const auto& [id, refusal] : std::exchange(ended_, {})) {
        const auto request = requested_.extract(id);
        if (request.empty()) continue;
        ChangeResult result = refusal ? refused(*refusal) : ChangeResult{.map = map};
        if (result.detail.starts_with("unknown")) result.kind = ChangeResult::Kind::unknown;
        request.mapped()(std::move(result));
    }
    if (!recovery_) return;
    const auto is_removed = [&](BoxId box) {
        return box < map->boxes.size() && map->boxes[box].state == BoxState::removed;
    };
    if (map && std::ranges::all_of(recovery_->gone, is_removed)) {
        recovery_->done({.map = map});
        recovery_.reset();
    } else if (std::ranges::any_of(recovery_->gone, [&](BoxId box) { return agent_.hears_of(box, now); })) {
        seats_.name_gone({}, now);
        recovery_->done({.kind = ChangeResult::Kind::unknown,
                         .detail = "a box that was named as gone has just answered: see `tandem status`"});
        recovery_.reset();
    } else if (now >= recovery_->deadline) {
        recovery_->done({.kind = ChangeResult::Kind::unknown,
                         .detail = "recovery needs an answer from every box that is not named: see `tandem status`"});
        recovery_.reset();
    } else if (now >= next_reminder_) {
        next_reminder_ = now + reminder_gap;
        seats_.name_gone(recovery_->gone, now);
    }
}

}  // namespace tandem
