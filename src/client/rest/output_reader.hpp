// Follows one process's output, or another stream, over Server-Sent Events. When its box dies or falls silent it moves
// to another and resumes after the last record, so the caller sees each record once, in order.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>

#include "client/rest/connection.hpp"

namespace tandem::rest {

struct Event {
    std::string name;  // Empty for a record; otherwise "alive", "gap" or "reset".
    std::optional<std::uint64_t> id;
    std::string whole_id;  // With its era. A consumer's events have only this.
    std::string data;
    std::uint64_t history = 0;
};

// Removes the first whole event from `text`, if it holds one.
std::optional<Event> take_event(std::string& text);

// A consumer's stream has ended, since another reader has acknowledged records that it had yet to give.
struct LeftBehind : std::runtime_error {
    using std::runtime_error::runtime_error;
};

class OutputReader {
public:
    // Without `after`, the output is read from when a box first answers.
    OutputReader(ClusterFile cluster, std::string_view process, std::optional<std::uint64_t> after);

    // Any stream. `target` ends in "?" or "&". `last_id` may be empty.
    struct Stream {
        std::string target;
        std::string last_id;
        // It is refused by a cluster that lacks what it has seen, and leaves boxes that a recovery has removed.
        bool keeps_to_history = false;
    };
    OutputReader(ClusterFile cluster, Stream stream);

    // The next record, gap or reset, or nothing if none has come by about then. Throws std::runtime_error if the
    // cluster refuses the stream.
    std::optional<Event> next(Duration timeout);

    // The number of the last record that has been passed, once it is known.
    [[nodiscard]] std::optional<std::uint64_t> position() const { return position_; }
    // From which it would resume. A consumer's stream gives one as it opens.
    [[nodiscard]] const std::string& last_id() const { return last_id_; }
    [[nodiscard]] std::uint64_t openings() const { return openings_; }  // How often a box has begun the stream.
    // Why the last box was left. Empty again once a box is heard.
    [[nodiscard]] const std::string& trouble() const { return trouble_; }

private:
    void connect();
    void receive();
    void note_history(std::uint64_t seen);

    ClusterFile cluster_;
    std::string target_;
    std::optional<std::uint64_t> position_;
    std::string last_id_;
    std::optional<std::uint64_t> history_;  // The highest that it has seen, if it keeps to that.
    std::size_t endpoint_ = 0;
    std::uint64_t openings_ = 0;
    std::unique_ptr<Connection> connection_;
    std::string unread_;
    std::size_t taken_ = 0;  // Of those bytes. Removing each event from the front would move megabytes.
    std::string trouble_;
};

}  // namespace tandem::rest
