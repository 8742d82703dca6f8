// Merges the shards' parts into the rows of an answer, and writes those as JSON. Any one thread at a time may use it.
#pragma once

#include <map>

#include "base/ids.hpp"
#include "query/part.hpp"

namespace tandem::query {

// What is known of a term before any state has been read.
struct Form {
    enum class Sort : std::uint8_t { null, truth, integer, real, text, date, composite };

    Sort sort = Sort::null;
    std::optional<schema::TypeId> type;  // Of a field that has come through unchanged. A date and a composite have one.
};

struct Column {
    std::string name;
    Form form;
};

struct Query {
    const schema::Schema* schema = nullptr;
    Plan plan;
    std::vector<Column> columns;  // One for each of the plan's outputs.
};

// Each function may throw a Failure.
class Answer {
public:
    Answer(Query query, SharedBytes held);

    [[nodiscard]] const Query& query() const { return query_; }

    // The next bytes of that shard's part, which may begin and end anywhere.
    void add(ShardId shard, ByteView bytes);
    // Once every part is whole.
    void finish();

    [[nodiscard]] std::size_t size() const { return rows_.size(); }
    [[nodiscard]] const WaitingInputs& waiting() const { return waiting_; }
    // Appends an object on a line of its own for each row from that one on, until `out` has about `bytes`. Returns the
    // next row.
    std::size_t write_lines(std::size_t first, std::size_t bytes, bool names_enumerators, Buffer& out) const;

private:
    struct Stream {
        Buffer unread;
        bool has_head = false;
    };

    void add_head(ByteView record);
    void write_value(const Value& value, const Form& form, bool names_enumerators, Buffer& out) const;

    const Query query_;
    Allowance allowance_;
    std::map<ShardId, Stream> streams_;
    std::size_t unread_bytes_ = 0;
    std::uint64_t bytes_of_parts_ = 0;
    Rows rows_{query_.plan};
    std::optional<Groups> groups_{query_.plan};
    WaitingInputs waiting_;
};

}  // namespace tandem::query
