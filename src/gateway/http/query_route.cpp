// POST /v1/query. The answer is whole before its first byte is sent, so an attempt that a death, a move or a deploy has
// spoilt is made again, and its client only waits longer.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "gateway/dispatch/fan_out.hpp"
#include "gateway/dispatch/query_runner.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/line_stream.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "query/sql/planner.hpp"

namespace tandem::gateway {
namespace {

using query::Fault;

constexpr Duration query_patience = std::chrono::seconds(30);  // No attempt begins later.
constexpr Duration first_query_pause = std::chrono::milliseconds(10);
constexpr Duration longest_query_pause = std::chrono::milliseconds(500);
constexpr std::size_t lines_at_once = std::size_t{512} << 10U;

class QuerySession final : public LineStream, public std::enable_shared_from_this<QuerySession> {
public:
    QuerySession(const Takeover& takeover, const Exchange& exchange, std::string sql)
        : LineStream(takeover, exchange),
          sql_(std::move(sql)),
          lists_columns_(exchange.target.flag("columns").value_or(false)),
          names_enumerators_(exchange.target.flag("enum_names").value_or(false)) {}

    void start() {
        connection().hand_over(shared_from_this());
        services_.queries.join([self = shared_from_this()] {
            if (!self->is_open()) return false;
            self->give_up_at_ = self->services_.now() + query_patience;
            self->services_.post([self] { self->plan(hash_of_module(self->services_.map().modules.current)); });
            return true;
        });
    }

    void on_all_sent() override { write_on(); }
    void on_alarm() override {
        if (is_answering_) end_if_outdated();
        if (is_open()) LineStream::on_alarm();
    }

private:
    void aside(std::function<void()> work, std::function<void()> then) {
        services_.offload([&services = services_, work = std::move(work), then = std::move(then)]() mutable {
            work();
            services.post(std::move(then));
        });
    }

    void plan(ModuleHash module) {
        services_.catalog.complete();
        const schema::Schema* const schema = services_.catalog.find(module);
        if (schema == nullptr && module != ModuleHash{}) return try_again("this box has not yet heard of a module");
        if (schema == nullptr) return doubt_refusal(module, no_code_yet);
        const auto planned = std::make_shared<std::variant<query::Query, std::string>>();
        aside(
            [planned, schema, module, sql = sql_] {
                try {
                    *planned = query::sql::plan_query(sql, *schema, module);
                } catch (const query::Failure& failure) {
                    *planned = failure.what();
                }
            },
            [self = shared_from_this(), planned, module] {
                auto* const query = std::get_if<query::Query>(planned.get());
                query != nullptr ? self->run(std::move(*query)) : self->doubt_refusal(module, std::get<1>(*planned));
            });
    }

    // A deploy may have returned before this box heard of it.
    void doubt_refusal(ModuleHash module, const std::string& why) {
        with_running_module([self = shared_from_this(), module, why](ModuleHash running) {
            running == module ? self->give_up(why, Status::bad_request) : self->plan(running);
        });
    }

    void with_running_module(const std::function<void(ModuleHash)>& go_on) {
        const auto running = std::make_shared<std::optional<ModuleHash>>();
        ask_shards(
            services_.calls(), {0}, request::WhichModules{},
            [running](ShardId /*shard*/, const answer::Any& answer) {
                if (const auto* const modules = std::get_if<answer::Modules>(&answer)) *running = modules->current;
            },
            [self = shared_from_this(), running, go_on](const std::vector<ShardId>& /*silent*/) {
                *running ? go_on(**running) : self->try_again("shard 0 is not serving. See tandem status");
            });
    }

    void run(query::Query query) {
        try {
            query.plan.prefix = narrowed_to_reach(token_, query.plan.prefix);
        } catch (const Refusal& refusal) {
            return give_up(refusal.what(), refusal.status());
        }
        const auto self = shared_from_this();
        erasures_ = services_.map().erasures;
        answer_ = std::make_shared<query::Answer>(std::move(query), services_.queries.held_bytes());
        attempt_query(services_.dispatcher, {.cut = new_cut_id(),
                                             .answer = answer_,
                                             .aside = std::bind_front(&QuerySession::aside, self),
                                             .is_wanted = [self] { return self->is_open(); },
                                             .done = std::bind_front(&QuerySession::on_attempted, self)});
    }

    void on_attempted(const std::optional<query::Failure>& failure) {
        if (!failure && services_.map().erasures == erasures_) return begin_answer();
        services_.offload([answer = std::move(answer_)]() mutable { answer.reset(); });
        if (!failure) return try_again("an erasure came in between");
        if (failure->fault() == Fault::passing) return try_again(failure->what());
        give_up(failure->what(),
                failure->fault() == Fault::too_large ? Status::payload_too_large : Status::bad_request);
    }

    void try_again(const std::string& why) {
        if (!is_open() || services_.now() >= give_up_at_ || !services_.is_serving())
            return give_up(fmt::format("the query was not answered: {}", why), Status::service_unavailable);
        spdlog::info("a query begins again: {}", why);
        connection().call_after(
            std::exchange(pause_, std::min(2 * pause_, longest_query_pause)),
            [self = shared_from_this()] { self->with_running_module(std::bind_front(&QuerySession::plan, self)); });
    }

    void give_up(std::string_view why, Status status) {
        if (status != Status::service_unavailable) ++services_.figures->refusals;
        services_.queries.leave();
        break_off(why, status);
    }

    void begin_answer() {
        services_.queries.leave();
        if (!is_open()) return;
        is_answering_ = true;
        begin();
        note_progress();
        if (lists_columns_) {
            std::vector<std::string> names;
            for (const query::Column& column : answer_->query().columns) names.push_back(json_string(column.name));
            send(fmt::format("{{\"columns\":[{}]}}\n", fmt::join(names, ",")));
        }
        next_row_ = 0;
        write_on();
    }

    void write_on() {
        if (!is_open() || !next_row_ || reader_is_behind(0)) return;
        if (*next_row_ == answer_->size()) return end(answer_->size(), answer_->waiting());
        const auto page = std::make_shared<Page>(Page{.next_row = *std::exchange(next_row_, std::nullopt)});
        aside(
            [page, answer = answer_, names = names_enumerators_] {
                try {
                    page->next_row = answer->write_lines(page->next_row, lines_at_once, names, page->lines);
                } catch (const query::Failure& failure) {
                    page->problem = failure.what();
                }
            },
            [self = shared_from_this(), page] { self->on_written(*page); });
    }

    struct Page {
        std::size_t next_row = 0;
        Buffer lines;
        schema::Problem problem;
    };

    // An answer that a slow client is reading would otherwise keep an erased process's state here.
    void end_if_outdated() {
        if (services_.map().erasures != erasures_) break_off("an erasure came in between. Try again");
    }

    void on_written(const Page& page) {
        end_if_outdated();
        if (page.problem) break_off(*page.problem);
        if (!is_open()) return;
        send(page.lines.view());
        note_progress();
        next_row_ = page.next_row;
        write_on();
    }

    const std::string sql_;
    const bool lists_columns_;
    const bool names_enumerators_;
    Instant give_up_at_;
    Duration pause_ = first_query_pause;
    std::vector<Erasure> erasures_;  // As the map had them when the attempt began.
    bool is_answering_ = false;
    std::shared_ptr<query::Answer> answer_;
    std::optional<std::size_t> next_row_;  // Empty until the answer is whole, and while a page is being written.
};

}  // namespace

void post_query(Exchange& exchange) {
    std::string sql;
    read_json_fields(exchange.body, {{"sql", &sql}});
    if (!exchange.services.calls().speaks(since::queries))
        throw Refusal("the cluster still runs the protocol of 0.6.1. Run `tandem upgrade` first", Status::conflict);
    if (exchange.services.queries.is_full()) {
        return exchange.reply.problem(Status::too_many_requests, "too many queries are waiting: send it again shortly");
    }
    std::make_shared<QuerySession>(exchange.reply.take_over(), exchange, std::move(sql))->start();
}

}  // namespace tandem::gateway
