// Streams the states of many processes from one cut. A few shards are read at a time, and a shard's next page is asked
// for only once the client has taken the last, so the gateway's memory does not grow with the scan.
#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <map>

#include "gateway/dispatch/cut_taker.hpp"
#include "gateway/http/accept.hpp"
#include "gateway/http/line_stream.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/scan_lines.hpp"
#include "gateway/http/text.hpp"

namespace tandem::gateway {
namespace {

constexpr std::size_t shards_at_once = 16;
constexpr std::uint32_t page_bytes = 512U << 10U;

bool wants_all_mail(const Exchange& exchange) {
    return exchange.target.text("mail") == "all";
}

class Scan final : public LineStream, public Caller, public std::enable_shared_from_this<Scan> {
public:
    Scan(const Takeover& takeover, const Exchange& exchange)
        : LineStream(takeover, exchange), has_inputs_(wants_all_mail(exchange)) {
        begin();
    }

    void start(CutContents contents, bool is_encoded) {
        if (is_encoded) encoded_fields_ = std::exchange(contents.fields, {});  // The shards would put them into JSON.
        has_fields_ = !contents.fields.empty();
        connection().hand_over(shared_from_this());
        note_progress();
        take_cut(services_.dispatcher, cut_, contents, [self = shared_from_this()](const TakenCut& cut) {
            if (!cut.problem.empty()) return self->break_off(cut.problem);
            self->is_taken_ = true;
            self->cut_ = cut.id;
            self->shards_ = cut.layout.size();
            self->choose_numbering(cut);
            self->is_open() ? self->read_on() : self->drop_cut();
        });
    }

    void on_answer(std::uint64_t shard, const answer::Any& answer) override {
        const auto* page = std::get_if<answer::CutPage>(&answer);
        if (page == nullptr) return break_off(cut_is_lost);
        if (!is_open()) return;
        if (may_mix_numberings()) return break_off("a deploy came in between. Try again");
        Reading& reading = readings_.at(static_cast<ShardId>(shard));
        reading.next = page->next;
        reading.partial_item += page->bytes;
        ByteView rest = reading.partial_item;
        while (!take_item(rest).empty()) continue;
        std::string whole = std::exchange(reading.partial_item, std::string(rest));
        whole.resize(whole.size() - reading.partial_item.size());
        convert(static_cast<ShardId>(shard),
                std::make_shared<ScanLines>(services_.catalog, numbering_, std::move(whole), token_.prefix));
    }

    void on_failure(std::uint64_t shard, Failure /*failure*/) override {
        break_off(fmt::format("shard {} is not serving. See tandem status, and try again", shard));
    }

    void on_all_sent() override { read_on(); }

private:
    struct Reading {
        std::optional<CutCursor> next = CutCursor{};
        std::string partial_item;
        bool has_page_under_way = false;
    };

    // The cut says which module runs, since this box's map may be behind. The C++ client reads the values by the
    // description that this box has given it, so for that one they must agree.
    void choose_numbering(const TakenCut& cut) {
        const Catalog& catalog = services_.catalog;
        const bool is_mixed = cut.running.size() != 1;
        began_in_deploy_ |= is_mixed;
        numbering_ = is_mixed ? catalog.current() : catalog.find(*cut.running.begin());
        if (cut.running == std::set{ModuleHash{}}) return;  // With no code there are no values.
        if (numbering_ == nullptr || (encoded_fields_ && (is_mixed || numbering_ != catalog.current())))
            break_off("a deploy is under way, or has only just ended. Try again");
    }

    // Chosen fields are put into JSON by the shards, each with the enumerators of the module that it runs just then.
    [[nodiscard]] bool may_mix_numberings() const {
        const Modules& modules = services_.map().modules;
        return has_fields_ && numbering_ != nullptr && !numbering_->enums().empty() &&
               (began_in_deploy_ || modules.began != latest_deploy_ || services_.catalog.running() != numbering_);
    }

    void read_on() {
        if (!is_open() || !is_taken_ || reader_is_behind(0)) return;
        Calls& calls = services_.calls();
        while (readings_.size() < shards_at_once && next_shard_ < shards_) readings_[next_shard_++];
        if (readings_.empty()) return end(states_, waiting_);
        for (auto& [shard, reading] : readings_) {
            if (!reading.next || std::exchange(reading.has_page_under_way, true)) continue;
            calls.call(shard, request::ReadCut{cut_, *reading.next, page_bytes}, shared_from_this(), shard);
        }
    }

    void convert(ShardId shard, const std::shared_ptr<ScanLines>& lines) {
        if (has_inputs_) lines->keep_inputs();
        if (encoded_fields_) lines->encode_values(*encoded_fields_);
        services_.offload([&services = services_, weak = weak_from_this(), shard, lines] {
            lines->write();
            services.post([weak, shard, lines] {
                if (const auto self = weak.lock(); self && self->is_open()) self->on_converted(shard, *lines);
            });
        });
    }

    void on_converted(ShardId shard, const ScanLines& lines) {
        if (const schema::Problem& problem = lines.problem()) return break_off(*problem);
        send(lines.text());
        states_ += lines.states();
        waiting_.add(lines.waiting().count, lines.waiting().at);
        readings_.at(shard).has_page_under_way = false;
        if (!readings_.at(shard).next) readings_.erase(shard);
        note_progress();
        read_on();
    }

    // A slow client may need minutes for the pages that it has been given, and the cut must outlast that.
    void on_progress() override {
        if (services_.now() < keep_at_) return;
        keep_at_ = services_.now() + cut_lease / 6;
        if (is_taken_) tell_every_shard(services_.calls(), cut_, CutStep::keep);
    }

    void drop_cut() {
        if (std::exchange(is_taken_, false)) tell_every_shard(services_.calls(), cut_, CutStep::drop);
    }

    void on_detach() override { drop_cut(); }

    bool has_inputs_;
    const schema::Schema* numbering_ = nullptr;  // For the whole scan, whatever is deployed.
    const std::uint64_t latest_deploy_ = services_.map().modules.began;
    bool began_in_deploy_ = !services_.map().modules.deploying.empty();
    bool has_fields_ = false;
    std::optional<std::vector<std::string>> encoded_fields_;
    std::uint32_t shards_ = 0;  // At the cut.
    CutId cut_ = new_cut_id();
    bool is_taken_ = false;
    Instant keep_at_;
    ShardId next_shard_ = 0;
    std::map<ShardId, Reading> readings_;
    std::uint64_t states_ = 0;
    query::WaitingInputs waiting_;
};

// A misspelt field would otherwise give a whole scan of empty states.
void require_field(const schema::Schema* schema, std::string_view prefix, std::string_view field) {
    const auto has_it = [&](const schema::Process& type) {
        const std::string start = type.name + '/';
        return (start.starts_with(prefix) || prefix.starts_with(start)) &&
               std::ranges::any_of(schema->type(type.state).parts,
                                   [&](const auto& part) { return part.name == field; });
    };
    if (schema == nullptr || std::ranges::none_of(schema->processes(), has_it)) {
        throw Refusal(fmt::format("fields: no process under this prefix has a field {}", excerpt(field)));
    }
}

}  // namespace

void get_states(Exchange& exchange) {
    using Kind = CutContents::Kind;
    const bool has_mail = wants_all_mail(exchange) || exchange.target.flag("mail").value_or(false);
    const Kind kind = has_mail ? Kind::states_and_mail : Kind::states;
    CutContents contents{kind, exchange.prefix()};
    if (const std::string listed = exchange.target.text("fields").value_or(""); !listed.empty()) {
        boost::split(contents.fields, listed, [](char letter) { return letter == ','; });
    }
    for (const std::string& field : contents.fields) {
        if (!exchange.passes([&] { require_field(exchange.services.catalog.current(), contents.prefix, field); }))
            return;
    }
    const bool is_encoded = accepts_lines_with(exchange.headers, "values", "encoded");
    std::make_shared<Scan>(exchange.reply.take_over(), exchange)->start(std::move(contents), is_encoded);
}

}  // namespace tandem::gateway
