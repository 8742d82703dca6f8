// Keeps a bridge from writing what another has: one that was killed before it, or one that took its place while it was
// frozen or cut off. Nothing fences a writer, so only the topic can tell.
#pragma once

#include <atomic>
#include <thread>

#include "base/ids.hpp"
#include "tools/kafka/topic_tail.hpp"

namespace tandem::kafka {

// Notices that the whole program has stood still. A thread that waits for the cluster could not tell.
class FreezeWatch {
public:
    FreezeWatch();

    // Since the last call.
    bool has_been_frozen();

private:
    void beat();

    std::atomic<Instant> last_beat_;
    std::atomic<bool> has_been_frozen_ = false;
    std::jthread thread_;
};

class OtherWriters {
public:
    enum class Verdict : std::uint8_t { written, unwritten, ask_again };

    explicit OtherWriters(const OutOptions& options) : options_(options) {}

    // For each record in turn. While another bridge is writing, this one stands by, and none is `unwritten`.
    Verdict judge(const std::string& whole_id, std::string_view record_json);
    // Another reader has acknowledged records that this one has not had.
    void expect_one() { doubt_ = Doubt::may_be_replaced; }
    // For a stream that begins again at the acknowledgement.
    void start_again();

private:
    enum class Doubt : std::uint8_t { none, may_follow_another, may_be_replaced, stands_by };

    void read_topic(const std::string& whole_id);

    const OutOptions& options_;
    FreezeWatch freeze_watch_;
    Doubt doubt_ = Doubt::may_follow_another;
    WrittenIds written_;
    std::set<std::string> other_clusters_;  // Of all readings.
    Instant next_reading_;
    std::optional<Instant> stalled_since_;  // Of the readings since the stream began.
    std::optional<Instant> waits_until_;    // For the record that is being judged.
};

}  // namespace tandem::kafka
