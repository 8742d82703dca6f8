// Applies one partition's records, each once. The partition is a producer whose numbers are its offsets plus one, so a
// process knows a repeat by itself, whichever bridge sends it. The position only says where to start reading.
#pragma once

#include <boost/json/object.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/buffer.hpp"
#include "tools/kafka/copied_refusals.hpp"
#include "tools/kafka/positions.hpp"
#include "tools/kafka/refused_topic.hpp"

namespace tandem::kafka {

class PartitionFeeder {
public:
    // The cluster keeps a refusal for at least `refusals_last`, unless its process is erased.
    PartitionFeeder(const InOptions& options, std::int32_t partition, const PositionRead& from, PatientClient& client,
                    RefusedTopic& refused, const RecordFinder& finder,
                    Duration refusals_last = std::chrono::minutes(9));

    // Returns once each is applied, waits at a parked process, or is in the topic for bad records. They must follow
    // those of the last call.
    void feed(const std::vector<Record>& records);
    // It passes no record that waits at a parked process, whose handler may yet refuse it.
    void store_position();
    [[nodiscard]] std::uint64_t position() const { return position_; }
    [[nodiscard]] bool has_stored_all() const { return position_ == fed_through_; }

private:
    struct Input {
        const rd_kafka_message_t* record = nullptr;
        std::string to;
        std::string_view body;
        // Once this is set, a blank is sent in its place. Otherwise a later reading could find the record valid.
        std::string why_refused;
        bool has_used_number = false;     // By something else, which may be an earlier bridge's blank.
        bool follows_unanswered = false;  // In the latest batch.
        std::string_view line;            // In that batch. Empty if it was left out.

        [[nodiscard]] std::uint64_t number() const { return static_cast<std::uint64_t>(record->offset) + 1; }
    };

    struct ParkedInput {
        std::int64_t offset = 0;
        std::string line;   // Empty once it is settled.
        Instant waited_at;  // When it was last sent and then said to wait.
        std::string_view process;
    };

    void check_while_idle();
    void add_input(const rd_kafka_message_t& record);
    void fill_batch();
    void append_line(const Input& input, std::uint64_t after);
    // Empty if no box has served it for some seconds.
    [[nodiscard]] std::optional<std::string> try_to_post(std::string_view batch);
    [[nodiscard]] std::string post(std::string_view batch);
    void note_applied(const Input& input);
    void note_parked(const Input& input);
    void mark(std::string_view process, std::uint64_t number);
    void note_perhaps_refused(const Input& input);
    // These three return false if it must be sent again.
    bool settle(Input& input, std::string_view answer);
    bool settle_refusal(Input& input, const boost::json::object& answer);
    bool settle_parked(ParkedInput& input, std::string_view answer);
    void ask_after_parked();
    void copy_late_refusals();
    void store_marks(std::uint64_t position);

    const InOptions& options_;
    std::int32_t partition_;
    std::string producer_;
    std::string line_start_;
    std::string blank_start_;
    PatientClient& client_;
    RefusedTopic& refused_;
    const RecordFinder& finder_;
    Duration refusals_last_;
    CopiedRefusals copied_;
    std::string timeline_;
    std::string history_;
    Instant last_asked_ = steady_now();
    Instant posted_at_;
    Instant asked_after_parked_at_;
    Instant next_sweep_;      // Then it asks after all that wait.
    std::uint64_t position_;  // As it is stored.
    std::uint64_t fed_through_;
    std::vector<Input> open_;
    Buffer batch_;
    std::map<std::string, std::vector<ParkedInput>> parked_;  // By process, in order.
    std::vector<RefusedTopic::Refusal> refusals_;
    std::map<std::int64_t, std::string> late_refusals_;  // Of records that had waited: the reasons, by offset.
    boost::unordered_flat_map<std::string, std::uint64_t> applied_;  // Each process's latest number past the position.
};

}  // namespace tandem::kafka
