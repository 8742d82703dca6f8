// Output as Server-Sent Events: one process's, or that of many over one connection.
#include <fmt/compile.h>
#include <fmt/format.h>

#include <deque>

#include "gateway/dispatch/touch_check.hpp"
#include "gateway/http/event_stream.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

struct Position {
    std::string process;
    std::optional<RecordNumber> after;  // Empty to start now.
    std::optional<Era> era;             // Empty if the reader has plain ids.
};

// Each event's id is a position, so a browser's EventSource resumes by itself.
class OneOutput final : public EventStream, public FeedReader {
public:
    OneOutput(Takeover takeover, const Exchange& exchange, Duration keepalive, Position from, bool is_resumed)
        : EventStream(std::move(takeover), exchange, keepalive),
          from_(std::move(from)),
          is_position_unsaid_(is_resumed) {}

    void on_all_sent() override { services().feeds().resume(*this); }

    void on_start(RecordNumber after) override {
        if (!from_.after) append_id(after).append("\n");
        from_.after = after;
    }

    void on_record(RecordNumber number, ByteView message) override {
        Buffer& out = append_id(number);
        out.append("data: ");
        services().catalog.append_record_json(message, out);
        out.append("\n\n");
    }

    void on_missed(RecordNumber first, RecordNumber last) override {
        events().append("event: gap\n");
        append_id(last).append(fmt::format("data: {{\"first\":{},\"last\":{}}}\n\n", first, last));
    }

    void on_reset(RecordNumber after) override {
        if (from_.era) from_.era = 0;
        events().append("event: reset\n");
        append_id(after).append(fmt::format("data: {{\"after\":{}}}\n\n", after));
    }

    void on_era(Era era) override {
        if (!from_.era) return;
        from_.era = era;
        append_id(*from_.after).append("\n");
    }

    [[nodiscard]] bool is_full() const override { return is_behind(); }

private:
    void start() override {
        services().feeds().add(*this, std::move(from_.process), from_.after, from_.era);
        // Otherwise the headers wait for the position, so that what the client sends on seeing them is not missed.
        if (from_.after) events();
    }

    bool is_in_touch() override { return services().feeds().in_touch(*this); }

    // By the letter of the standard, a reader forgets its position if a new connection's first event has no id.
    void repeat_position() override {
        if (is_position_unsaid_) append_id(*from_.after);
    }

    Buffer& append_id(RecordNumber number) {
        const fmt::format_int digits(number);
        Buffer& out = events();
        out.append("id: ");
        out.append({digits.data(), digits.size()});
        if (from_.era) out.append(fmt::format(FMT_COMPILE("@{}"), *from_.era));
        out.append("\n");
        from_.after = number;
        is_position_unsaid_ = false;
        return out;
    }

    void on_detach() override { services().feeds().remove(*this); }

    Position from_;  // Follows the ids.
    bool is_position_unsaid_;
};

// Each event names its reader, which is the place of a line in the request. The client keeps the positions.
class ManyOutputs final : public EventStream {
public:
    ManyOutputs(Takeover takeover, const Exchange& exchange, Duration keepalive, std::vector<Position> positions)
        : EventStream(std::move(takeover), exchange, keepalive), positions_(std::move(positions)) {}

    void on_all_sent() override {
        if (!std::exchange(was_full_, false)) return;
        for (Reader& reader : readers_) services().feeds().resume(reader);
    }

private:
    class Reader final : public FeedReader {
    public:
        Reader(ManyOutputs& stream, std::size_t place, bool knows_eras)
            : stream_(stream), place_(place), knows_eras_(knows_eras) {}

        void on_start(RecordNumber after) override { stream_.announce("start", place_, position(after)); }
        void on_reset(RecordNumber after) override { stream_.announce("reset", place_, position(after)); }
        void on_era(Era era) override {
            if (knows_eras_) stream_.announce("era", place_, fmt::format(R"("era":{})", era));
        }
        void on_missed(RecordNumber first, RecordNumber last) override {
            stream_.announce("gap", place_, fmt::format(R"("first":{},"last":{})", first, last));
        }
        void on_record(RecordNumber number, ByteView message) override {
            Buffer& out = stream_.events();
            out.append(fmt::format(FMT_COMPILE(R"(data: {{"reader":{},"number":{},"record":)"), place_, number));
            stream_.services().catalog.append_record_json(message, out);
            out.append("}\n\n");
        }
        [[nodiscard]] bool is_full() const override {
            const bool is_behind = stream_.is_behind();
            if (is_behind) stream_.was_full_ = true;
            return is_behind;
        }

    private:
        static std::string position(RecordNumber after) { return fmt::format(R"("after":{})", after); }

        ManyOutputs& stream_;
        std::size_t place_;
        bool knows_eras_;
    };

    // One process that the client may not read must not cost it the others.
    void start() override {
        events().append(": open\n\n");
        std::size_t place = 0;
        for (Position& from : std::exchange(positions_, {})) {
            try {
                checked_type_of(from.process);
                require_reach(token(), from.process);
                Reader& reader = readers_.emplace_back(*this, place, from.era.has_value());
                services().feeds().add(reader, std::move(from.process), from.after, from.era);
            } catch (const Refusal& refusal) {
                ++services().figures->refusals;
                announce("refused", place,
                         fmt::format(R"("status":{},"detail":{})", static_cast<int>(refusal.status()),
                                     json_string(refusal.what())));
            }
            ++place;
        }
    }

    bool is_in_touch() override { return touch_check_.passes(services().dispatcher, readers_); }

    void announce(std::string_view event, std::size_t reader, std::string_view members) {
        events().append(fmt::format("event: {}\ndata: {{\"reader\":{},{}}}\n\n", event, reader, members));
    }

    void on_detach() override {
        for (Reader& reader : readers_) services().feeds().remove(reader);
    }

    std::vector<Position> positions_;  // Until the start.
    std::deque<Reader> readers_;
    TouchCheck touch_check_;
    bool was_full_ = false;
};

std::vector<Position> positions_in(std::string_view body) {
    std::vector<Position> positions;
    while (!body.empty()) {
        const std::string_view line = take_until(body, '\n');
        if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
        if (positions.size() == limits::subscriptions) {
            throw Refusal(fmt::format("a connection may have {} readers", limits::subscriptions),
                          Status::payload_too_large);
        }
        Position& position = positions.emplace_back();
        RawJson after;
        RawJson era;
        read_json_fields(line, {{"process", &position.process}, {"after", &after, false}, {"era", &era, false}});
        if (!after.text.empty()) position.after = parse_count(after.text, "after");
        if (!era.text.empty()) position.era = parse_count(era.text, "era");
    }
    if (positions.empty()) throw Refusal(R"(expected a line such as {"process":"meter/17","after":0} for each reader)");
    return positions;
}

// Such as "7", or "7@1799258400000" with an era.
void read_position(std::string_view text, std::string_view what, Position& position) {
    const std::size_t mark = text.find('@');
    position.after = parse_count(text.substr(0, mark), what);
    if (mark != std::string_view::npos)
        position.era = parse_count(text.substr(mark + 1), what);
    else if (position.era)
        position.era = 0;
}

}  // namespace

void get_output(Exchange& exchange) {
    Position from{exchange.process()};
    if (exchange.target.flag("eras").value_or(false)) from.era = 0;
    if (const auto after = exchange.target.text("after")) read_position(*after, "after", from);
    const std::string_view last_id = exchange.header("Last-Event-ID").value_or("");
    if (!last_id.empty()) read_position(last_id, "Last-Event-ID", from);
    EventStream::open<OneOutput>(exchange, std::move(from), !last_id.empty());
}

void post_outputs(Exchange& exchange) {
    EventStream::open<ManyOutputs>(exchange, positions_in(exchange.body));
}

}  // namespace tandem::gateway
