// The records of all processes under a prefix as Server-Sent Events: a consumer's, or those from now on.
#include <fmt/format.h>

#include "gateway/consumers.hpp"
#include "gateway/http/event_stream.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "module/schema/json.hpp"

namespace tandem::gateway {
namespace {

using AppendMessage = void (Catalog::*)(ByteView message, Buffer& out) const;

AppendMessage form_asked_for(const Exchange& exchange) {
    if (exchange.target.flag("encoded").value_or(false)) return &Catalog::append_encoded;
    return exchange.target.flag("enum_names").value_or(false) ? &Catalog::append_json_with_names
                                                              : &Catalog::append_json;
}

class ConsumerStream : public EventStream, protected BacklogSink {
public:
    ConsumerStream(Takeover takeover, const Exchange& exchange, Duration keepalive, ConsumerPart part,
                   std::optional<Bookmark> after, AppendMessage append_message = &Catalog::append_json)
        : EventStream(std::move(takeover), exchange, keepalive),
          part_(std::move(part)),
          unsaid_(after),
          append_message_(append_message) {}

    void on_all_sent() override {
        if (reader_) reader_->advance();
    }

protected:
    void start() override { reader_ = start_reader(services(), token(), part_.consumer, unsaid_, *this, part_.range); }

    void on_detach() override {
        if (reader_) reader_->stop();
    }

    virtual void append_id_line(Bookmark bookmark) {
        Buffer& out = events();
        out.append("id: ");
        append_id(part_.scope, bookmark, out);
        out.append("\n");
    }

    void on_end(End why) override { refuse(explain_end(why)); }

private:
    bool is_in_touch() override { return reader_ && !lacks_module_ && reader_->in_touch(); }

    // By the letter of the standard, a reader forgets its position if a new connection's first event has no id.
    void repeat_position() override {
        if (unsaid_) append_id_line(*std::exchange(unsaid_, std::nullopt));
    }

    void on_open(Bookmark from, bool is_reset) override {
        unsaid_.reset();
        if (is_reset) return announce("reset", from);
        // A reader that has had no record yet resumes from here, and so is told of what is acknowledged meanwhile.
        append_id_line(from);
        events().append(": open\n\n");
    }

    void on_gap(Bookmark to) override { announce("gap", to); }

    void announce(std::string_view event, Bookmark after) {
        append_id_line(after);
        Buffer& out = events();
        out.append(fmt::format("event: {}\ndata: {{\"after\":\"", event));
        append_id(part_.scope, after, out);
        out.append("\"}\n\n");
    }

    bool take(const KeptRecord& record, Bookmark bookmark) override {
        lacks_module_ = !can_describe(services(), record);
        if (lacks_module_ || has_ended() || is_behind()) return false;
        append_id_line(bookmark);
        Buffer& out = events();
        out.append(R"(data: {"process":)");
        schema::append_json_string(record.process, out);
        out.append(R"(,"number":)");
        const fmt::format_int digits(record.number);
        out.append({digits.data(), digits.size()});
        if (record.id_offset != 0) out.append(fmt::format(R"(,"plain_id":{})", record.id_offset + record.number));
        if (record.is_perhaps_repeated) out.append(R"(,"perhaps_repeated":true)");
        const std::size_t brace = out.size();
        (services().catalog.*append_message_)(record.message, out);
        out.data()[brace] = ',';  // The message's members join the record's.
        out.append("\n\n");
        return true;
    }

    ConsumerPart part_;
    std::optional<Bookmark> unsaid_;
    AppendMessage append_message_;
    std::shared_ptr<BacklogReader> reader_;
    bool lacks_module_ = false;
};

// Reads a transient consumer of its own. Nothing outlasts the connection, so its events have no ids.
class PrefixStream final : public ConsumerStream, public std::enable_shared_from_this<PrefixStream> {
public:
    PrefixStream(Takeover takeover, const Exchange& exchange, Duration keepalive, const ConsumerSpec& spec)
        : ConsumerStream(std::move(takeover), exchange, keepalive, {spec.name}, std::nullopt), spec_(spec) {}

private:
    void start() override {
        is_put_ = true;
        put_consumer(services(), spec_, {}, [self = shared_from_this()](const std::optional<Refusal>& refusal) {
            if (!self->attached() || self->has_ended()) return;
            if (!refusal) return self->ConsumerStream::start();
            if (refusal->status() != Status::conflict) return self->end("a shard did not answer");
            self->refuse(Refusal(refusal->what(), Status::too_many_requests));
        });
    }

    // A shard that misses this drops the consumer when its lease ends.
    void on_detach() override {
        ConsumerStream::on_detach();
        if (is_put_) delete_consumer(services(), token(), spec_.name, {}, [](const std::optional<Refusal>& /*any*/) {});
    }

    void append_id_line(Bookmark /*bookmark*/) override {}
    void on_end(End /*why*/) override { end("the reader has fallen too far behind"); }

    ConsumerSpec spec_;
    bool is_put_ = false;
};

}  // namespace

void get_consumer_output(Exchange& exchange) {
    ConsumerPart part =
        checked_part(checked_consumer_name(exchange.target.segments().at(2)), exchange.target.text("part"));
    std::string id(exchange.header("Last-Event-ID").value_or(""));
    if (id.empty()) id = exchange.target.text("after").value_or("");
    const std::optional<Bookmark> after = bookmark_of(part.scope, id);
    const AppendMessage append_message = form_asked_for(exchange);
    require_room_for_reader(exchange.services);
    EventStream::open<ConsumerStream>(exchange, std::move(part), after, append_message);
}

void get_outputs(Exchange& exchange) {
    // No client can give a consumer such a name.
    ConsumerSpec spec{.name = fmt::format("~{:x}", static_cast<std::uint64_t>(new_cut_id())),
                      .prefix = exchange.prefix(),
                      .is_transient = true};
    const std::string types = exchange.target.text("types").value_or("");
    for (std::string_view left = types; !left.empty();) spec.types.emplace_back(take_until(left, ','));
    if (!exchange.passes([&] { check_filter(exchange.services, exchange.token, spec); })) return;
    require_room_for_reader(exchange.services);
    EventStream::open<PrefixStream>(exchange, spec);
}

}  // namespace tandem::gateway
