// How far a consumer's records are in a topic. Each writer commits a *note* with its records, under a name that has the
// consumer, the topic, who issues the stream's ids, and its part. A bridge goes on from its own note, and from those of
// its *predecessors*: the writers of other parts that overlap its own, and of a cluster that this one was restored
// from.
#pragma once

#include "base/layout.hpp"
#include "tools/kafka/bridges.hpp"
#include "tools/kafka/lookups.hpp"

namespace tandem::kafka {

struct Note {
    std::int32_t partitions = 0;  // Over so many the keys are spread. Zero if that is yet to be chosen.
    std::string last_id;          // Every record of the part up to this one is in the topic. It may be empty.
    bool exists = false;          // In Kafka.

    [[nodiscard]] std::string text() const;
    static Note from(std::string_view text);
};

// "/v1/consumers/NAME/ACTION?part=0/4&"
std::string consumer_target(const OutOptions& options, std::string_view action, const std::string& part);
boost::json::value fetch_consumer(const OutOptions& options, PatientClient& client);
rest::Request acknowledgement(const OutOptions& options, const std::string& part, std::string_view id);

class Progress {
public:
    // `any_id` is one that the consumer's stream gives now.
    Progress(const OutOptions& options, std::string_view any_id, PatientClient& client);

    [[nodiscard]] const std::string& own_name() const { return own_.name; }
    [[nodiscard]] bool has_same_issuer(std::string_view id) const;
    [[nodiscard]] std::int32_t count_partitions() const;
    // For a bridge that has fenced the earlier writers of its name.
    [[nodiscard]] Note read_own_note() const;

    // Reads the notes, and acknowledges them. `fence`, if given, is called with each predecessor's name before its note
    // is read.
    void read_notes(const std::function<void(const std::string& name)>& fence = {});
    // These go by the latest reading.
    [[nodiscard]] bool has_notes() const { return !written_.empty(); }
    [[nodiscard]] bool has_own_note() const { return has_own_note_; }  // Even one that has no id yet.
    [[nodiscard]] bool is_written(std::string_view id) const;
    // By a note that the cluster cannot place. It may be of its own past, as after a second restore of one backup.
    [[nodiscard]] bool is_perhaps_written(std::string_view id) const;
    // Notes that cannot be placed count only until this writer has chosen. Zero if no note has chosen.
    [[nodiscard]] std::int32_t most_partitions_in_notes(const Note& own) const;

private:
    struct Author {
        std::string name;
        std::string issuer;
        std::string part;
    };
    struct Written {
        Range points;
        Note note;

        [[nodiscard]] bool covers(std::string_view id) const;
    };

    [[nodiscard]] std::vector<Author> find_overlapping_authors() const;
    [[nodiscard]] Note note_of(const Author& author, Settled settled) const;
    // False if the note is of another history.
    bool acknowledge(const Author& author, const Note& note);

    const OutOptions& options_;
    PatientClient& client_;
    std::string prefix_;  // Of the names of all who write a consumer of this name to the topic.
    Author own_;
    Handle handle_;
    bool has_own_note_ = false;
    std::vector<Written> written_;
    std::vector<Written> unplaced_;
};

}  // namespace tandem::kafka
