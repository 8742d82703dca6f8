// The processes whose inputs may have caused a long transcript. Every later answer of the shard waits until that is
// saved, so their next inputs are turned away until the other processes have had an entry to themselves. Those then
// wait for one long transcript, and not for a whole run of them (journal/long-transcripts.md). This affects no answer.
#pragma once

#include <set>

#include "protocol/entry.hpp"

namespace tandem {

class LargeEmitters {
public:
    // Only the runtime can read a transcript, so all who had an input in the entry are suspected.
    void on_long_transcript(const Entry& of);
    // Call it now and then.
    void note_transcripts_committed(LogIndex through, Instant now);

    [[nodiscard]] bool has_any() const { return !names_.empty(); }
    [[nodiscard]] bool turns_away(ByteView input) const { return has_any() && is_for_one(input); }

private:
    [[nodiscard]] bool is_for_one(ByteView input) const;

    std::set<std::string, std::less<>> names_;
    LogIndex latest_{};  // The last entry with a long transcript.
    Instant ends_at_ = Instant::max();
};

}  // namespace tandem
