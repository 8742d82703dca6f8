#include "cluster/liveness/copy_spells.hpp"

namespace tandem {
namespace {

constexpr Duration short_break = std::chrono::seconds(1);
constexpr Duration longest_rest = std::chrono::seconds(3);
constexpr int rest_per_work = 2;

}  // namespace

Instant CopySpells::Spell::rested() const {
    return ended + std::min(longest_rest, rest_per_work * (ended - began));
}

void CopySpells::follow(const Map& map, Instant now) {
    std::vector<bool> copies(map.boxes.size());
    for (const ShardPlan& plan : map.shards) {
        for (const Member& member : plan.members) {
            if (!member.complete) copies[member.box] = copies[plan.primary()] = true;
        }
    }
    spells_.resize(copies.size());
    for (std::size_t box = 0; box < copies.size(); ++box) {
        Spell& spell = spells_[box];
        if (!copies[box]) {
            spell.ended = std::min(spell.ended, now);
        } else if (spell.ended != far_ahead) {
            spell = {now - spell.rested() < short_break ? spell.series_began : now, now, far_ahead};
        }
    }
}

bool CopySpells::covers(BoxId box, Instant time) const {
    return box < spells_.size() && time >= spells_[box].series_began && time < spells_[box].rested();
}

bool CopySpells::had_ended(BoxId box, Instant time) const {
    return box >= spells_.size() || time >= spells_[box].ended;
}

bool CopySpells::has_rested(BoxId box, bool strained, Instant now) const {
    return box >= spells_.size() || now >= (strained ? spells_[box].ended + longest_rest : spells_[box].rested());
}

}  // namespace tandem
