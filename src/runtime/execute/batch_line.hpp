// Keeps the lines of a batch to one process in order. An input that is no such line passes every test.
#pragma once

#include "protocol/input_notes.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class BatchLine {
public:
    BatchLine(ShardState& shard, Endpoint gateway, const request::Input& input, const input_note::InBatch& note,
              bool refusal_stops_others)
        : batches_(shard.batches), note_(note), refusal_stops_others_(refusal_stops_others) {
        if (note.line == 0) return;
        tracks_refusals_ = refusal_stops_others && !input.has_key();
        key_ = wire::Fixed64{hash64(input.process, hash64(wire::encode(gateway), note.batch))};
        if (note.after != 0 || note.is_resent) progress_ = batches_.find(key_);
    }

    [[nodiscard]] bool must_wait() const { return note_.after > latest_line(); }
    // For a line that must wait: the one before it has been refused in its turn. This one may then be refused too, so
    // that a run of refusals does not take a round trip each.
    [[nodiscard]] bool is_behind_refusal() const {
        const RecentBatches::Progress* const refused = tracks_refusals_ ? batches_.find(key_of_refusals()) : nullptr;
        return refused != nullptr && note_.after <= refused->line;
    }
    // For an input that has not been applied: an earlier copy was refused, and a later line has had its turn since.
    [[nodiscard]] bool has_missed_its_turn() const { return latest_line() > note_.line; }

    template <class Answer>
    void on_answer(const Answer& /*answer*/) {
        using namespace answer;  // NOLINT(google-build-using-namespace)
        if (!is_any_of<Answer, Saved, Duplicate, Uncompared, Withheld, Queued, Refused, NotFound, Full>) return;
        if (refusal_stops_others_ && is_any_of<Answer, Refused, NotFound, Full>) return note_refusal();
        if (note_.line == 0 || must_wait()) return;
        if (progress_ == nullptr) return batches_.add({key_, note_.line});
        progress_->line = std::max(progress_->line, note_.line);
    }

private:
    template <class Kind, class... Kinds>
    static constexpr bool is_any_of = (std::is_same_v<Kind, Kinds> || ...);

    [[nodiscard]] wire::Fixed64 key_of_refusals() const { return wire::Fixed64{~static_cast<std::uint64_t>(key_)}; }

    void note_refusal() {
        if (!tracks_refusals_ || (must_wait() && !is_behind_refusal())) return;
        RecentBatches::Progress* const refused = note_.after == 0 ? nullptr : batches_.find(key_of_refusals());
        if (refused == nullptr) return batches_.add({key_of_refusals(), note_.line});
        refused->line = std::max(refused->line, note_.line);
    }

    [[nodiscard]] std::uint64_t latest_line() const { return progress_ == nullptr ? 0 : progress_->line; }

    RecentBatches& batches_;
    const input_note::InBatch& note_;
    // A refusal leaves no trace. If its answer were lost, a repeat of the line could be applied after later ones.
    bool refusal_stops_others_;
    bool tracks_refusals_ = false;  // Behind a refused key, no line has an outcome.
    wire::Fixed64 key_{};
    RecentBatches::Progress* progress_ = nullptr;
};

}  // namespace tandem::runtime
