// The cluster keeps each refusal of a partition's records until the bridge has copied it and says so. That holds
// however late a parked process refuses, and whether or not a bridge runs then.
#pragma once

#include <set>

#include "tools/kafka/marks.hpp"
#include "tools/kafka/record_finder.hpp"
#include "tools/kafka/refused_topic.hpp"

namespace tandem::kafka {

class RefusalQueue {
public:
    RefusalQueue(const InOptions& options, std::int32_t partition, std::string history, PatientClient& client,
                 RefusedTopic& refused, const RecordFinder& finder);

    // Asks the cluster to keep them, which it cannot before `tandem upgrade`. `may_lack_some` if records past the
    // position may have been sent before that was first asked for.
    void open(bool may_lack_some);
    // Every record that an earlier bridge sent has its outcome.
    void note_caught_up();
    // Whether each refusal of a record past the position is in the queue, or has been copied.
    [[nodiscard]] bool has_all() const { return has_all_; }
    // For a record that waits at a parked process. If false, the partition must wait for it.
    bool will_tell_of(std::string_view process);
    // For a refusal that came as an answer. False if it has been copied from the queue. If true, the caller copies it.
    bool needs_copy(std::int64_t offset);

    // Copies what has been queued. The records from the offset `unfed` on are yet to get their answers. Throws
    // WentBack, or as RefusedTopic::take does.
    void drain_if_due(std::uint64_t unfed);

private:
    struct Queued {
        std::string process;
        std::string value;
        std::string why;
    };

    void ask_for_it();
    // Empty if no box has served it for some seconds.
    std::string ask(rest::Request request);
    // False if there were none.
    bool drain_page(std::uint64_t unfed);
    void copy(const std::map<std::int64_t, Queued>& by_offset);

    const InOptions& options_;
    std::int32_t partition_;
    std::string path_;
    std::string history_;
    PatientClient& client_;
    RefusedTopic& refused_;
    const RecordFinder& finder_;
    Marks marks_;
    bool is_kept_ = false;
    bool has_all_ = false;
    std::set<std::string> awaited_processes_;  // For the log.
    std::set<std::int64_t> copied_;            // Each is yet to come the other way: from the queue, or as an answer.
    Instant drained_at_ = Instant::min();
    Instant watchful_until_;
};

}  // namespace tandem::kafka
