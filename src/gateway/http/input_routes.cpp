// Inputs over HTTP, singly and in batches.
#include <fmt/format.h>

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "gateway/dispatch/deployer.hpp"
#include "gateway/http/accept.hpp"
#include "gateway/http/identity.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/key_digests.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "protocol/bare_commands.hpp"
#include "protocol/expiring_producer.hpp"
#include "protocol/notice.hpp"
#include "protocol/sender_limits.hpp"

namespace tandem::gateway {
namespace {

// An input on its way to a shard. Its views last until the catalog's next conversion.
struct JsonInput {
    request::Input input;
    InputNotes notes;
    std::string outdated;
    bool expires = false;  // Its producer does.
    schema::Handling handling = schema::Handling::strict;
    bool is_of_a_library = false;
    bool asks_past_hold = false;
    bool is_key_withheld = false;  // It has a key, which no shard is to see since the input is denied or invalid.

    void set_number(std::string_view producer, std::string_view producer_field, std::uint64_t seq,
                    std::string_view seq_field) {
        if (producer.empty()) throw Refusal(fmt::format("{}: must not be empty", producer_field));
        if (seq == 0) throw Refusal(fmt::format("{}: a producer numbers its inputs from 1", seq_field));
        if (seq == UINT64_MAX) throw Refusal(fmt::format("{}: must be below {}", seq_field, UINT64_MAX));
        expires = expiry_of_producer(producer) != WallTime::max();
        if (expires && producer.size() > longest_listed_producer) {
            throw Refusal(
                fmt::format("{}: a name that expires may have {} bytes", producer_field, longest_listed_producer));
        }
        input.producer = producer_id(producer);
        input.seq = seq;
        if (seq == 1 || expires) notes.producer = producer;
    }

    void set_acknowledged(std::string_view number, std::string_view field) {
        const std::uint64_t through = parse_count(number, field);
        if (through >= input.seq) throw Refusal(fmt::format("{}: must be below the input's own number", field));
        notes.acknowledged = through;
    }

    void set_skips(const Grant& token, std::string_view producer, std::string_view after, std::uint64_t position) {
        if (notes.acknowledged) throw Refusal("give either after or acknowledged, not both");
        notes.skips = {parse_count(after, "after"), position, reach_of(token)};
        if (std::max(notes.skips->after, position) >= input.seq)
            throw Refusal("after and position must be below the input's own number");
        // Otherwise the shard has its name from an earlier input, or from its position.
        if (notes.skips->after == 0 && position == 0) notes.producer = producer;
    }

    // Once it has its numbers. A client library shows that it keeps count by its producer's name, which expires.
    void set_sender(Services& services, const Grant& token) {
        // A program that was given the admin's token must not get ahead of what an operator calls off.
        const bool is_of_a_program = is_of_a_library || expires || notes.skips;
        services.note_sender(token, notes, is_of_a_program && !asks_past_hold);
        notes.is_unvouched = input.seq != 0 && !notes.acknowledged && !notes.skips && !expires &&
                             services.calls().speaks(since::vouched_repeats);
    }

    void set_message(Services& services, const Grant& token, std::string_view name, std::string_view json) {
        is_key_withheld = input.has_key();
        require_message(token, name);
        Catalog& catalog = services.catalog;
        try {
            input.message = catalog.input_from_json(input.process, name, json, handling);
        } catch (const OutdatedInput& refusal) {
            notes.outdated = outdated = refusal.what();
        } catch (const UnfitInput& refusal) {
            // The shard gives this refusal back if it runs that module.
            notes.outdated = outdated = refusal.what();
            if (!notes.keeps_refusal) {  // With no number or key, nothing else can happen.
                input = {input.process};
                notes = {.outdated = outdated, .even_if_held = notes.even_if_held};
                return catalog.note_modules(notes);
            }
        }
        is_key_withheld = false;
        catalog.note_modules(notes);
        if (input.seq == 0) return note_key_digests(services, token, name, json, input.message, notes);
        const JsonDigests digests = digests_of_json(name, json);
        notes.digest = digests.by_value;
        if (digests.former != digests.by_value) notes.former_digest = digests.former;
    }
};

schema::Handling handling_for(const Exchange& exchange) {
    return prefers(exchange.headers, "handling", "lenient") ? schema::Handling::lenient : schema::Handling::strict;
}

void identify(const Exchange& exchange, JsonInput& into) {
    const auto producer = exchange.header("Tandem-Producer");
    const auto seq = exchange.header("Tandem-Seq");
    const auto key = exchange.header("Idempotency-Key");
    if (key && !producer && !seq) {
        into.notes.key = key_id(unquoted_key(*key));
        // The shard also looks for the key under the id that 0.4.0 gave it.
        into.input.producer = is_mark_of_bare_command(*key) ? into.notes.key.low : producer_id(*key);
    } else if (!key && producer && seq) {
        into.set_number(*producer, "Tandem-Producer", parse_count(*seq, "Tandem-Seq"), "Tandem-Seq");
    } else {
        throw Refusal(
            "give either the headers Tandem-Producer and Tandem-Seq, or Idempotency-Key, so that a retry "
            "cannot count twice");
    }
    if (const auto acknowledged = exchange.header("Tandem-Acknowledged")) {
        if (key) throw Refusal("Tandem-Acknowledged goes with Tandem-Seq, and not with Idempotency-Key");
        into.set_acknowledged(*acknowledged, "Tandem-Acknowledged");
    }
}

// These three give members of an answer, each with a comma before it.
std::string reused_members(const answer::Reused& reused) {
    return reused.next == 0 ? "" : fmt::format(R"(,"next":{})", reused.next);
}

std::string uncompared_members(std::uint64_t next) {
    return fmt::format(R"(,"compared":false,"next":{})", next);
}

std::string expired_members(const answer::Expired& expired) {
    return fmt::format(R"(,"now":{},"forgotten":{})", expired.now.time_since_epoch() / std::chrono::seconds(1),
                       expired.is_forgotten);
}

constexpr std::string_view cannot_compare =
    "this number was used too long ago to tell whether it was for this input, so nothing was applied or acknowledged. "
    "If you are sure of your count, send it again and say through which number you have had the answers, with "
    "Tandem-Acknowledged or \"acknowledged\"";

Status status_of(const answer::Refused& refused) {
    return is_denial(refused.detail) ? Status::forbidden : Status::bad_request;
}

// Appends the line for an input whose outcome its shard has recorded. False for any other answer.
bool append_applied(const Catalog& catalog, const answer::Any& answer, std::string_view more_members, Buffer& out) {
    const bool is_saved = std::holds_alternative<answer::Saved>(answer);
    if (!is_saved && !std::holds_alternative<answer::Duplicate>(answer)) return false;
    const ByteView reply = reply_in(answer);
    const std::optional<Notice> notice = unseal<Notice>(reply);
    if (notice && notice->kind == Notice::Kind::refused) {
        out.append(fmt::format(R"({{"status":"refused","by_handler":true,"detail":{})", json_string(notice->text)));
    } else if (notice && notice->kind == Notice::Kind::kept_refusal) {
        out.append(fmt::format(R"({{"status":"refused","kept":true,"detail":{})", json_string(notice->text)));
    } else {
        out.append(is_saved ? std::string_view(R"({"status":"saved")") : R"({"status":"duplicate")");
        if (!notice) {
            catalog.append_reply(reply, out);
        } else if (notice->kind == Notice::Kind::parked) {
            out.append(fmt::format(R"(,"parked":{})", json_string(notice->text)));
        } else if (notice->kind == Notice::Kind::forgotten) {
            out.append(R"(,"forgotten":true)");
        } else if (notice->kind == Notice::Kind::perhaps_refused) {
            out.append(R"(,"forgotten":true,"perhaps_refused":true)");
        } else {
            out.append(R"(,"deferred":true)");
        }
    }
    out.append(more_members);
    out.append("}\n");
    return true;
}

void answer_single(const Catalog& catalog, const Reply& reply, const answer::Any& answer,
                   const std::string& more_members) {
    if (const std::optional<Notice> refusal = notice_in(reply_in(answer), Notice::Kind::refused)) {
        return reply.problem(Status::unprocessable_entity, refusal->text, R"(,"by_handler":true)" + more_members);
    }
    if (std::holds_alternative<answer::NotFound>(answer)) return reply.problem(Status::not_found, cannot_start);
    if (Buffer line; append_applied(catalog, answer, more_members, line)) return reply.send({.body = line.view()});
    if (const auto* gap = std::get_if<answer::Gap>(&answer)) {
        return reply.problem(Status::conflict,
                             fmt::format("an earlier input is missing: send from number {}", gap->expected),
                             fmt::format(R"(,"expected":{})", gap->expected));
    }
    if (const auto* refused = std::get_if<answer::Refused>(&answer)) {
        return reply.problem(status_of(*refused), refused->detail);
    }
    if (const auto* reused = std::get_if<answer::Reused>(&answer)) {
        return reply.problem(Status::unprocessable_entity, explain(*reused), reused_members(*reused));
    }
    if (const auto* unvouched = std::get_if<answer::Unvouched>(&answer)) {
        return reply.problem(Status::precondition_required, cannot_compare, uncompared_members(unvouched->next));
    }
    if (const auto* expired = std::get_if<answer::Expired>(&answer)) {
        return reply.problem(Status::gone, "the producer has expired: number from 1 under a new name",
                             expired_members(*expired));
    }
    if (const auto* full = std::get_if<answer::Full>(&answer)) {
        return reply.problem(Status::too_many_requests, full->detail);
    }
    if (std::holds_alternative<answer::Held>(answer)) return reply.problem(Status::service_unavailable, is_held);
    reply.failure(Failure::unknown);
}

class SingleInput final : public Caller {
public:
    SingleInput(const Catalog& catalog, Reply reply) : catalog_(catalog), reply_(std::move(reply)) {}

    void on_uncompared(std::uint64_t /*tag*/, std::uint64_t next) override { more_members_ = uncompared_members(next); }
    void on_answer(std::uint64_t /*tag*/, const answer::Any& answer) override {
        answer_single(catalog_, reply_, answer, more_members_);
    }
    void on_failure(std::uint64_t /*tag*/, Failure failure) override { reply_.failure(failure); }
    [[nodiscard]] bool has_left() const override { return reply_.has_lost_client(); }

private:
    const Catalog& catalog_;
    Reply reply_;
    std::string more_members_;
};

// What a batch's headers ask for.
struct BatchOptions {
    explicit BatchOptions(const Exchange& exchange)
        : handling(handling_for(exchange)),
          waits_for_replies(!accepts_lines_with(exchange.headers, "replies", "immediate")),
          has_final_outcomes(accepts_lines_with(exchange.headers, "outcomes", "final")),
          asks_past_hold(accepts_lines_with(exchange.headers, "held", "saved")) {}

    schema::Handling handling;
    bool waits_for_replies;
    // For client libraries. The refusals of keys are kept, and a line that surely had no effect says so.
    bool has_final_outcomes;
    bool asks_past_hold;
};

// Gathers the answers to a batch's lines, which come in any order, and replies once it has them all.
class Batch final : public Caller {
public:
    Batch(const Catalog& catalog, Reply reply, std::size_t lines, BatchOptions options)
        : catalog_(catalog),
          reply_(std::move(reply)),
          began_(steady_now()),
          spans_(lines),
          missing_(lines),
          options_(options) {
        make_batch();
    }

    void on_uncompared(std::uint64_t line, std::uint64_t next) override {
        more_members_[line] = uncompared_members(next);
    }

    void on_answer(std::uint64_t line, const answer::Any& answer) override {
        const std::size_t start = text_.size();
        const auto more = more_members_.extract(line);
        if (append_applied(catalog_, answer, more ? more.mapped() : std::string_view(), text_))
            return answered(line, start);
        if (const auto* expired = std::get_if<answer::Expired>(&answer)) {
            return answer_with(line, fmt::format(R"({{"status":"expired"{}}})", expired_members(*expired)));
        }
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) {
            return refuse(line, refused->detail, status_of(*refused));
        }
        if (std::holds_alternative<answer::NotFound>(answer)) return refuse(line, cannot_start);
        if (const auto* full = std::get_if<answer::Full>(&answer)) return refuse(line, full->detail);
        if (const auto* reused = std::get_if<answer::Reused>(&answer)) {
            return answer_with(line, fmt::format(R"({{"status":"refused","reused":true{},"detail":{}}})",
                                                 reused_members(*reused), json_string(explain(*reused))));
        }
        if (const auto* unvouched = std::get_if<answer::Unvouched>(&answer)) {
            return answer_with(line, fmt::format(R"({{"status":"unknown"{},"detail":{}}})",
                                                 uncompared_members(unvouched->next), json_string(cannot_compare)));
        }
        is_held_ |= std::holds_alternative<answer::Held>(answer);
        const auto* gap = std::get_if<answer::Gap>(&answer);
        if (gap == nullptr) return on_failure(line, Failure::unknown);
        answer_with(line, fmt::format(R"({{"status":"gap","expected":{}}})", gap->expected));
    }

    void on_failure(std::uint64_t line, Failure failure) override {
        answer_unknown(line, failure == Failure::busy ? R"(,"taken":false)" : "");
    }
    void on_over_rate(std::size_t line) { answer_unknown(line, R"(,"taken":false,"over_rate":true)"); }

    [[nodiscard]] bool is_full() const override { return text_.size() > limits::batch_answer_bytes; }
    [[nodiscard]] bool has_left() const override { return reply_.has_lost_client(); }
    [[nodiscard]] bool waits_for_reply(std::uint64_t /*line*/) const override { return options_.waits_for_replies; }

    void refuse(std::size_t line, std::string_view detail, Status status = Status::bad_request) {
        const std::string_view denied = status == Status::forbidden ? R"("denied":true,)" : "";
        answer_with(line, fmt::format(R"({{"status":"refused",{}"detail":{}}})", denied, json_string(detail)));
    }

    void reply_if_complete() {
        if (missing_ > 0) return;
        if (is_held_) return reply_.problem(Status::service_unavailable, is_held);
        if (!std::ranges::is_sorted(spans_)) {
            Buffer in_order;
            in_order.reserve(text_.size());
            for (const auto& [start, size] : spans_) in_order.append(text_.view().substr(start, size));
            text_ = std::move(in_order);
        }
        reply_.send({.body = text_.view(), .content_type = "application/x-ndjson", .headers = credit_header()});
    }

private:
    // A batch is its client's credit, since the next waits for its answer. One that has had to wait is told the size
    // that would be answered well within the client libraries' limit on silence.
    [[nodiscard]] std::string credit_header() const {
        constexpr Duration good_wait = std::chrono::milliseconds(250);
        constexpr std::int64_t fewest_lines = 32;
        if (!has_lacked_credit()) return {};
        const Duration took = steady_now() - began_;
        const std::int64_t lines = std::ssize(spans_) * good_wait / std::max(took, Duration{1});
        return fmt::format("Tandem-Credit: {}\r\n", std::clamp<std::int64_t>(lines, fewest_lines, limits::batch_lines));
    }

    void answer_unknown(std::size_t line, std::string_view members) {
        answer_with(line, fmt::format(R"({{"status":"unknown"{}}})", options_.has_final_outcomes ? members : ""));
    }

    void answer_with(std::size_t line, std::string_view json) {
        const std::size_t start = text_.size();
        text_.append(json);
        text_.append("\n");
        answered(line, start);
    }

    void answered(std::size_t line, std::size_t start) {
        spans_[line] = {start, text_.size() - start};
        --missing_;
        reply_if_complete();
    }

    const Catalog& catalog_;
    Reply reply_;
    Instant began_;
    Buffer text_;                                             // The answers, in the order in which they came.
    std::vector<std::pair<std::size_t, std::size_t>> spans_;  // Where each line's answer is.
    std::map<std::uint64_t, std::string> more_members_;       // For the answers of some lines.
    std::size_t missing_;
    BatchOptions options_;
    bool is_held_ = false;
};

std::vector<std::string_view> lines_of(std::string_view body) {
    constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
    std::vector<std::string_view> lines;
    while (!body.empty()) {
        std::string_view line = take_until(body, '\n');
        if (line.starts_with(byte_order_mark)) line.remove_prefix(byte_order_mark.size());
        if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
        if (lines.size() == limits::batch_lines) {
            throw Refusal(fmt::format("a batch may have {} lines: split it", limits::batch_lines),
                          Status::payload_too_large);
        }
        lines.push_back(line);
    }
    return lines;
}

// Kept from line to line, so that its strings are allocated once.
struct BatchLine {
    std::string to;
    std::string type;
    std::string producer;
    std::string key;
    bool keeps_refusals = false;

    // The input's views last until the next line is read.
    void read(std::string_view text, const Grant& token, Services& services, JsonInput& into) {
        if (text.starts_with('['))
            throw Refusal("a batch is JSON Lines: one object on each line, and no array around them");
        RawJson body;
        RawJson acknowledged;
        RawJson after;
        std::uint64_t position = 0;
        std::optional<std::uint64_t> seq;
        bool is_blank = false;
        type.clear();
        producer.clear();
        key.clear();
        read_json_fields(text, {{"to", &to},
                                {"type", &type, false},
                                {"body", &body, false},
                                {"producer", &producer, false},
                                {"seq", &seq, false},
                                {"key", &key, false, /*may_be_empty=*/false},
                                {"acknowledged", &acknowledged, false},
                                {"after", &after, false},
                                {"position", &position, false},
                                {"blank", &is_blank, false}});
        if (!is_blank && type.empty()) throw Refusal("type: missing");
        if (is_blank && !(type.empty() && body.text.empty())) throw Refusal("a blank has no type and no body");
        require_reach(token, to);
        into.input.process = to;
        if (key.empty()) {
            if (!seq) throw Refusal("seq: missing. Give a producer and a seq, or a key");
            into.set_number(producer, "producer", *seq, "seq");
        } else if (producer.empty() && !seq && acknowledged.text.empty() && after.text.empty() && !is_blank) {
            name_by_key(key, into.input, into.notes);
            into.notes.keeps_refusal = keeps_refusals;
        } else {
            throw Refusal("a line with a key has no producer, no numbers and no blank");
        }
        if (!acknowledged.text.empty()) into.set_acknowledged(acknowledged.text, "acknowledged");
        if (!after.text.empty()) into.set_skips(token, producer, after.text, position);
        if (after.text.empty() && position != 0) throw Refusal("position goes with after");
        checked_type_of(to);
        into.set_sender(services, token);
        if (!is_blank) into.set_message(services, token, type, body.text);
    }
};

// Empty unless the sender has checked its lines against certain modules, so that no other may read them.
std::optional<std::vector<ModuleHash>> modules_checked_for(const Exchange& exchange) {
    const std::optional<std::string> names = exchange.target.text("modules");
    if (!names) return std::nullopt;
    std::vector<ModuleHash> modules;
    for (std::string_view left = *names; !left.empty();) modules.push_back(hash_of_module(take_until(left, ',')));
    return modules;
}

// Sends a batch's lines on in order, a turn's worth at a time.
class Intake : public std::enable_shared_from_this<Intake> {
public:
    Intake(Exchange& exchange, std::optional<std::vector<ModuleHash>> checked)
        : services_(exchange.services),
          token_(exchange.token),
          checked_(std::move(checked)),
          options_(exchange),
          body_(std::move(exchange.body)),
          lines_(lines_of(body_)),
          batch_(std::make_shared<Batch>(services_.catalog, exchange.reply, lines_.size(), options_)) {
        line_.keeps_refusals = options_.has_final_outcomes && services_.calls().speaks(since::kept_refusals);
        batch_->set_terms(token_.terms);
        batch_->reply_if_complete();
    }

    void take_some() {
        for (std::size_t bytes = 0; next_ < lines_.size() && bytes < limits::turn_bytes; ++next_) {
            bytes += lines_[next_].size();
            take(next_);
        }
        if (next_ < lines_.size()) services_.post([self = shared_from_this()] { self->take_some(); });
    }

private:
    void take(std::size_t place) {
        // A deploy has begun since the batch's first turn.
        if (checked_ && services_.catalog.find_unchecked_reader(*checked_)) {
            next_ = lines_.size() - 1;
            while (place < lines_.size()) batch_->on_failure(place++, Failure::busy);
            return;
        }
        Calls& calls = services_.calls();
        JsonInput read{.handling = options_.handling,
                       .is_of_a_library = options_.has_final_outcomes,
                       .asks_past_hold = options_.asks_past_hold};
        try {
            line_.read(lines_[place], token_, services_, read);
            if (!calls.send_input(read.input, batch_, place, read.notes)) {
                const bool is_over_rate = token_.terms.rate != 0 && calls.is_over_rate(token_.terms);
                is_over_rate ? batch_->on_over_rate(place) : batch_->on_failure(place, Failure::busy);
            }
        } catch (const Refusal& refusal) {
            ++services_.figures->refusals;
            batch_->refuse(place, refusal.what(), refusal.status());
            if (refusal.status() != Status::forbidden) return;  // It can never be valid.
        }
        // A deploy or a wider token may make a repeat of it valid.
        if (read.is_key_withheld) calls.leave_line_open(*batch_, line_.to);
    }

    Services& services_;
    Grant token_;
    std::optional<std::vector<ModuleHash>> checked_;
    BatchOptions options_;
    std::string body_;
    std::vector<std::string_view> lines_;
    std::shared_ptr<Batch> batch_;
    BatchLine line_;
    std::size_t next_ = 0;
};

}  // namespace

void post_input(Exchange& exchange) {
    Catalog& catalog = exchange.services.catalog;
    const std::string process = exchange.process();
    JsonInput read{.input = {process}, .handling = handling_for(exchange)};
    identify(exchange, read);
    read.set_sender(exchange.services, exchange.token);
    read.set_message(exchange.services, exchange.token, exchange.target.segments().at(5), exchange.body);
    auto caller = std::make_shared<SingleInput>(catalog, exchange.reply);
    const InputTerms& terms = exchange.token.terms;
    caller->set_terms(terms);
    if (exchange.services.calls().send_input(read.input, std::move(caller), 0, read.notes)) return;
    if (exchange.services.calls().is_over_rate(terms)) {
        throw Refusal(
            fmt::format("this token may send {} inputs a second, so this one was not taken: send it again later",
                        terms.rate),
            Status::too_many_requests);
    }
    throw Refusal("this box holds too many unanswered inputs, so this one was not taken: send it again later",
                  Status::too_many_requests);
}

void post_inputs(Exchange& exchange) {
    std::optional<std::vector<ModuleHash>> checked = modules_checked_for(exchange);
    if (const auto reader = checked ? exchange.services.catalog.find_unchecked_reader(*checked) : std::nullopt) {
        return exchange.reply.problem(
            Status::conflict, "a module that is not among `modules` would read these inputs, so none was taken",
            fmt::format(R"(,"module":"{}","deploying":{})", name_of_module(reader->module), reader->is_deploying));
    }
    std::make_shared<Intake>(exchange, std::move(checked))->take_some();
}

}  // namespace tandem::gateway
