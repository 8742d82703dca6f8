#include "runtime/serve/resume_tallies.hpp"

#include <algorithm>

namespace tandem::runtime {
namespace {

// The keys are kept for these, which no process can have as its name.
constexpr std::string_view owner_of_tallies = "resume all";
constexpr std::string_view owner_of_refusals = "refusals of resume all";

// Splits and restores copy a tally to other shards. Each part is reported by the one that now has its point.
struct Part {
    std::uint64_t point = 0;  // The first of the shard that counted.
    std::uint64_t resumed = 0;
    std::uint64_t refused = 0;
};

struct KeptTally {
    WallTime parked_by;
    std::vector<Part> parts;
};

Part& part_at(KeptTally& tally, std::uint64_t point) {
    const auto found = std::ranges::find(tally.parts, point, &Part::point);
    return found != tally.parts.end() ? *found : *tally.parts.insert(found, Part{point});
}

std::optional<KeptTally> find_tally(const ShardState& shard, ProducerId once) {
    return wire::decode<KeptTally>(shard.keys.reply(owner_of_tallies, once));
}

void answer_tally(Turn& turn, Subscriber client, ProducerId once, const KeptTally& tally) {
    Part own;
    for (const Part& part : tally.parts) {
        if (!turn.layout().range_of(turn.shard.id).contains(static_cast<Point>(part.point))) continue;
        own.resumed += part.resumed;
        own.refused += part.refused;
    }
    turn.answer(client, answer::ResumeTally{tally.parked_by, own.resumed, own.refused,
                                            turn.shard.keys.reply(owner_of_refusals, once)});
}

}  // namespace

void serve_resume_key(Turn& turn, Subscriber client, const request::KeyResumeAll& key, WallTime fenced_at) {
    ShardState& shard = turn.shard;
    const InputDigest digest = digest_from(static_cast<std::uint64_t>(key.digest));
    const KeptTally fresh{fenced_at};
    if (const std::optional<Key> use = shard.keys.find(owner_of_tallies, {key.once}); !use) {
        shard.keys.add(owner_of_tallies, {key.once}, digest, wire::encode(fresh), shard.served());
        shard.keys.add(owner_of_refusals, {key.once}, digest, "", shard.served());
    } else if (use->had_other_input(digest)) {
        return turn.answer(client, answer::Reused{});
    }
    answer_tally(turn, client, key.once, find_tally(shard, key.once).value_or(fresh));
}

void finish_tally(Turn& turn, Subscriber client, ProducerId once) {
    std::optional<KeptTally> tally = find_tally(turn.shard, once);
    if (tally) {
        tally->parked_by = {};
        turn.shard.keys.set_reply(owner_of_tallies, once, wire::encode(*tally));
    }
    answer_tally(turn, client, once, tally.value_or(KeptTally{}));
}

void tally_resume(Turn& turn, ProducerId once, const schema::Problem& refusal) {
    ShardState& shard = turn.shard;
    std::optional<KeptTally> tally = find_tally(shard, once);
    if (!tally) return;
    Part& own = part_at(*tally, turn.layout().range_of(shard.id).from);
    ++(refusal ? own.refused : own.resumed);
    shard.keys.set_reply(owner_of_tallies, once, wire::encode(*tally));
    if (refusal) shard.keys.set_reply(owner_of_refusals, once, *refusal);
}

bool merge_tallies(Key& loaded, const Key& known) {
    if (known.process != wire::Fixed64{hash64(owner_of_tallies)}) return false;
    std::optional<KeptTally> merged = wire::decode<KeptTally>(known.reply);
    const std::optional<KeptTally> other = wire::decode<KeptTally>(loaded.reply);
    if (!merged || !other) return false;
    for (const Part& part : other->parts) {
        Part& kept = part_at(*merged, part.point);
        kept = {part.point, std::max(kept.resumed, part.resumed), std::max(kept.refused, part.refused)};
    }
    loaded.reply = wire::encode(*merged);
    return true;
}

void forget_tallied_refusals(ShardState& shard) {
    shard.keys.drop_replies(wire::Fixed64{hash64(owner_of_refusals)}, /*tells_repeats=*/false);
}

}  // namespace tandem::runtime
