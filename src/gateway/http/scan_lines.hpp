// Turns the items of a scan into JSON lines.
#pragma once

#include "gateway/catalog.hpp"
#include "protocol/cut_items.hpp"
#include "query/part.hpp"

namespace tandem::gateway {

class ScanLines {
public:
    // On the gateway's thread. `items` are whole. Mail is left out unless both of its ends begin with `reach`.
    // Enumerators get the numbers that they have in `numbering`.
    ScanLines(const Catalog& catalog, const schema::Schema* numbering, std::string items, std::string_view reach);
    ScanLines(const ScanLines&) = delete;
    ScanLines& operator=(const ScanLines&) = delete;
    ~ScanLines() = default;

    // For the C++ client, since JSON cannot hold every value exactly. A value is converted to its type in `numbering`,
    // which must not be null, and written in hexadecimal. Unless `fields` is empty, a state's other fields may be
    // reset.
    void encode_values(std::vector<std::string> fields) { encoded_fields_ = std::move(fields); }

    // Those that wait at parked processes. A reader of messages does not expect them.
    void keep_inputs() { keeps_inputs_ = true; }

    // On any thread.
    void write();

    [[nodiscard]] ByteView text() const { return text_.view(); }
    [[nodiscard]] std::uint64_t states() const { return states_; }
    [[nodiscard]] const query::WaitingInputs& waiting() const { return waiting_; }
    [[nodiscard]] const schema::Problem& problem() const { return problem_; }

private:
    struct Line {
        std::variant<item::State, item::Fields, item::Mail> item;
        const schema::Schema* schema = nullptr;
        std::uint64_t waiting_inputs = 0;
    };

    void add(const Catalog& catalog, ByteView encoded, std::string_view reach);
    void begin_state(ByteView process);
    schema::Problem write(const item::State& state, const schema::Schema* schema);
    schema::Problem write(const item::Fields& fields, const schema::Schema* /*none*/);
    schema::Problem write(const item::Mail& mail, const schema::Schema* schema);
    void end_with_encoded(ByteView value);

    std::optional<std::vector<std::string>> encoded_fields_;
    bool keeps_inputs_ = false;
    std::string items_;
    const schema::Schema* current_;
    std::vector<Line> lines_;
    Buffer value_;
    Buffer text_;
    std::uint64_t states_ = 0;
    query::WaitingInputs waiting_;
    std::uint64_t waiting_in_line_ = 0;
    schema::Problem problem_;
};

}  // namespace tandem::gateway
