#include "runtime/serve/resume_tallies.hpp"

namespace tandem::runtime {
namespace {

// The keys are kept for these, which no process can have as its name.
constexpr std::string_view owner_of_tallies = "resume all";
constexpr std::string_view owner_of_refusals = "refusals of resume all";

struct KeptTally {
    WallTime parked_by;
    ShardId counted_by = 0;
    std::uint64_t resumed = 0;
    std::uint64_t refused = 0;
};

// The child of a split counts from zero, since its parent still reports what it has counted.
std::optional<KeptTally> find_tally(const ShardState& shard, ProducerId once) {
    const std::optional<KeptTally> kept = wire::decode<KeptTally>(shard.keys.reply(owner_of_tallies, once));
    return !kept || kept->counted_by == shard.id ? kept : KeptTally{kept->parked_by, shard.id};
}

}  // namespace

void serve_resume_key(Turn& turn, Subscriber client, const request::KeyResumeAll& key, WallTime fenced_at) {
    ShardState& shard = turn.shard;
    if (shard.protocol < protocol_of_0_6_1) return turn.answer(client, answer::Busy{});
    const InputDigest digest = digest_from(static_cast<std::uint64_t>(key.digest));
    const KeptTally fresh{fenced_at, shard.id};
    if (const Keys::Use* const use = shard.keys.find(owner_of_tallies, {key.once}); use == nullptr) {
        shard.keys.add(owner_of_tallies, {key.once}, digest, wire::encode(fresh), shard.served());
        shard.keys.add(owner_of_refusals, {key.once}, digest, "", shard.served());
    } else if (use->had_other_input(digest)) {
        return turn.answer(client, answer::Reused{});
    }
    const KeptTally tally = find_tally(shard, key.once).value_or(fresh);
    turn.answer(client, answer::ResumeTally{tally.parked_by, tally.resumed, tally.refused,
                                            shard.keys.reply(owner_of_refusals, key.once)});
}

void tally_resume(ShardState& shard, ProducerId once, const schema::Problem& refusal) {
    std::optional<KeptTally> tally = find_tally(shard, once);
    if (!tally) return;
    ++(refusal ? tally->refused : tally->resumed);
    shard.keys.set_reply(owner_of_tallies, once, wire::encode(*tally));
    if (refusal) shard.keys.set_reply(owner_of_refusals, once, *refusal);
}

void forget_tallied_refusals(ShardState& shard) {
    shard.keys.drop_replies(wire::Fixed64{hash64(owner_of_refusals)}, /*tells_repeats=*/false);
}

}  // namespace tandem::runtime
