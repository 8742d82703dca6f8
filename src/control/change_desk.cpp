#include "control/change_desk.hpp"

#include <fmt/core.h>

#include "base/box_ids.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Two links must open in turn, each perhaps after a dial that was lost. A minority also stops serving within this time.
constexpr Duration search_time = 2s;
constexpr Duration recovery_limit = 12s;
constexpr Duration reminder_gap = 200ms;

ChangeResult refused(std::string why) {
    return {.kind = ChangeResult::Kind::refused, .detail = std::move(why)};
}

ChangeResult unknown(std::string_view why) {
    return {.kind = ChangeResult::Kind::unknown, .detail = fmt::format("{}: see `tandem status`", why)};
}

}  // namespace

void ChangeDesk::submit(const change::Any& change, Done done, Instant now, const ChangeTerms& terms) {
    // The others shut a removed box out, so it would never hear that they have saved the change.
    const auto* removal = std::get_if<change::RemoveBox>(&change);
    if (removal != nullptr && agent_.newest() && find_box(*agent_.newest(), removal->name) == self_) {
        Map trial = *agent_.newest();
        if (auto refusal = apply_change(trial, change)) return done(refused(std::move(*refusal)));
        return done({.kind = ChangeResult::Kind::unknown, .detail = "a box cannot remove itself: ask another"});
    }
    const auto* recover = std::get_if<change::Recover>(&change);
    if (recover != nullptr && !recover->gone.empty()) return begin_recovery(*recover, std::move(done), now, terms);
    if (recover != nullptr && !(seats_.has_quorum(now) && agent_.in_touch(now))) {
        return done(refused("the cluster has no quorum: name the boxes that are gone"));
    }
    requested_[agent_.request(change, now, terms)] = std::move(done);
}

// Answered in `tick`, because the agent may end a request before it has returned the request's id.
void ChangeDesk::on_change_done(std::uint64_t id, const std::optional<std::string>& refusal) {
    ended_.emplace_back(id, refusal);
}

void ChangeDesk::tick(Instant now) {
    if (recovery_ && advance(*recovery_, now)) recovery_.reset();
    for (const auto& [id, refusal] : std::exchange(ended_, {})) {
        const auto request = requested_.extract(id);
        if (request.empty()) continue;
        request.mapped()(ChangeResult::of(refusal, agent_.newest()));
    }
}

void ChangeDesk::begin_recovery(const change::Recover& recover, Done done, Instant now, const ChangeTerms& terms) {
    if (recovery_) return done(refused("another recovery is under way"));
    const Map known{.boxes = seats_.boxes()};
    std::vector<BoxId> gone;
    for (const std::string& name : recover.gone) {
        const std::optional<BoxId> box = find_box(known, name);
        if (!box) return done(refused(fmt::format("there is no box named {}", name)));
        gone.push_back(*box);
    }
    search_.begin(gone);
    recovery_ = {.change = recover, .gone = std::move(gone), .done = std::move(done), .terms = terms, .began = now};
    if (!is_a_majority(known, recovery_->gone)) return;
    recovery_->majority_lives.reset();
    store_.seek_majority(now + recovery_limit, [this, now](bool lives) {
        if (recovery_ && recovery_->began == now) recovery_->majority_lives = lives;
    });
}

bool ChangeDesk::advance(Recovery& recovery, Instant now) {
    const MapPtr& map = agent_.newest();
    const auto is_removed = [&](BoxId box) {
        return map && box < map->boxes.size() && map->boxes[box].state == BoxState::removed;
    };
    if (recovery.founding && std::ranges::all_of(recovery.gone, is_removed)) {
        recovery.made_in = recovery.made_in.value_or(map->version);
        const bool is_saved = agent_.is_saved(*recovery.made_in);
        if (!is_saved && now < recovery.began + recovery_limit) return false;
        recovery.done(is_saved ? ChangeResult{.map = map} : ChangeResult::of(change_is_pending, map));
    } else if (const auto sign = sign_of_life(recovery.gone, now)) {
        if (recovery.founding) seats_.name_gone({}, now);
        recovery.done(recovery.founding ? unknown(*sign) : refused(*sign + ". Reconnect it to the others, or stop it"));
    } else if (recovery.majority_lives == true) {
        recovery.done(
            refused("a majority of the boxes has just written to the etcd under [etcd], so they are not all gone. "
                    "Reconnect them to the others, or stop them"));
    } else if (!recovery.founding && !recovery.terms.is_wanted()) {
        recovery.done({.kind = ChangeResult::Kind::unknown, .detail = no_longer_wanted});
    } else if (!recovery.founding && seats_.site_etcd_is_away(now)) {
        // A founding would fence every box and then fail, and only another recovery could lift the fence.
        recovery.done(unknown("nothing was changed, because the etcd under [etcd] does not answer"));
    } else if (!recovery.founding && now >= recovery.began + search_time && recovery.terms.needs_majority &&
               now >= agent_.current_until()) {
        recovery.done(refused(
            "this box does not hear most boxes, so it cannot tell whether they have revoked that token. Show the "
            "first admin token. If that is lost or has been revoked, write a new admin_token into this box's "
            "configuration and restart the box"));
    } else if (now >= recovery.began + recovery_limit) {
        recovery.done(unknown("recovery needs an answer from every box that is not named, and a map on one of them"));
    } else if (now >= recovery.began + search_time && !recovery.founding && seats_.has_quorum(now) &&
               agent_.in_touch(now)) {
        requested_[agent_.request(recovery.change, now, recovery.terms)] = std::move(recovery.done);
    } else {
        // A box with no map cannot tell whether the first token has been revoked.
        recovery.founding = map && now >= recovery.began + search_time && recovery.majority_lives == false;
        if (now >= next_reminder_) remind(recovery, now);
        return false;
    }
    return true;
}

void ChangeDesk::remind(const Recovery& recovery, Instant now) {
    next_reminder_ = now + reminder_gap;
    for (const BoxId box : box_ids(seats_.boxes().size())) {
        const bool is_named = std::ranges::count(recovery.gone, box) > 0;
        if (!is_named && seats_.boxes()[box].state != BoxState::removed) search_.ask(box);
    }
    if (recovery.founding) seats_.name_gone(recovery.gone, now);
}

std::optional<std::string> ChangeDesk::sign_of_life(const std::vector<BoxId>& boxes, Instant now) const {
    const std::vector<Box>& known = seats_.boxes();
    for (const BoxId box : boxes) {
        if (agent_.hears_of(box, now)) return fmt::format("{} is running, so it is not gone", known.at(box).name);
    }
    const auto& sighting = search_.sighting();
    if (!sighting) return std::nullopt;
    return fmt::format("{} answers {}, so it is not gone", known.at(sighting->box).name,
                       sighting->witness < known.size() ? known[sighting->witness].name : "another box");
}

}  // namespace tandem
