#include "gateway/dispatch/query_runner.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "gateway/dispatch/cut_taker.hpp"

namespace tandem::gateway {
namespace {

// A shard's next page is asked for once its last has been merged, and all that are under way share this much.
constexpr std::uint32_t bytes_under_way = 8U << 20U;
constexpr std::uint32_t least_page_bytes = 16U << 10U;

class QueryRunner final : public Caller, public std::enable_shared_from_this<QueryRunner> {
public:
    QueryRunner(Calls& calls, QueryAttempt attempt) : calls_(calls), attempt_(std::move(attempt)) {}

    void on_cut(const TakenCut& cut) {
        if (!cut.problem.empty()) return end(query::Failure(cut.problem, query::Fault::passing));
        cut_ = cut.id;
        cursors_.resize(unread_parts_ = cut.layout.size());
        for (ShardId shard = 0; shard < cursors_.size(); ++shard) ask(shard);
    }

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        const auto shard = static_cast<ShardId>(tag);
        if (std::holds_alternative<answer::Unfinished>(answer)) return ask(shard);
        const auto* const page = std::get_if<answer::CutPage>(&answer);
        if (page == nullptr)
            return end(query::Failure(fmt::format("shard {} has moved", shard), query::Fault::passing));
        cursors_[shard] = page->next.value_or(CutCursor{});
        aside([shard, bytes = std::string(page->bytes)](query::Answer& merged) { merged.add(shard, bytes); },
              [this, shard, has_more = page->next.has_value()] { has_more ? ask(shard) : on_whole_part(); });
    }

    void on_failure(std::uint64_t shard, Failure /*failure*/) override {
        end(query::Failure(fmt::format("shard {} is not serving. See tandem status", shard), query::Fault::passing));
    }

private:
    void ask(ShardId shard) {
        if (!attempt_.is_wanted()) end(query::Failure("its client has left"));
        if (has_ended_) return;
        const std::uint32_t page_bytes = std::max(bytes_under_way / unread_parts_, least_page_bytes);
        calls_.call(shard, request::ReadCut{*cut_, cursors_[shard], page_bytes}, shared_from_this(), shard);
    }

    void on_whole_part() {
        if (--unread_parts_ != 0) return;
        drop_cut();
        aside([](query::Answer& merged) { merged.finish(); }, [this] { end(std::nullopt); });
    }

    void aside(std::function<void(query::Answer&)> work, std::function<void()> then) {
        if (has_ended_) return;
        const auto failure = std::make_shared<std::optional<query::Failure>>();
        attempt_.aside(
            [work = std::move(work), merged = attempt_.answer, failure] {
                try {
                    work(*merged);
                } catch (const query::Failure& thrown) {
                    *failure = thrown;
                }
            },
            [self = shared_from_this(), failure, then = std::move(then)] { *failure ? self->end(*failure) : then(); });
    }

    void drop_cut() {
        if (const std::optional<CutId> cut = std::exchange(cut_, {})) tell_every_shard(calls_, *cut, CutStep::drop);
    }

    void end(const std::optional<query::Failure>& failure) {
        if (std::exchange(has_ended_, true)) return;
        drop_cut();
        // Freeing a million groups takes a while.
        attempt_.aside([answer = std::move(attempt_.answer)]() mutable { answer.reset(); }, [] {});
        std::exchange(attempt_.done, nullptr)(failure);
    }

    Calls& calls_;
    QueryAttempt attempt_;
    std::optional<CutId> cut_;
    std::vector<CutCursor> cursors_;  // By shard.
    std::uint32_t unread_parts_ = 0;
    bool has_ended_ = false;
};

}  // namespace

void attempt_query(Dispatcher& dispatcher, QueryAttempt attempt) {
    const CutId cut = attempt.cut;
    std::string plan = wire::encode(attempt.answer->query().plan);
    const auto runner = std::make_shared<QueryRunner>(dispatcher.calls(), std::move(attempt));
    take_cut_for_query(dispatcher, cut, std::move(plan), std::bind_front(&QueryRunner::on_cut, runner));
}

}  // namespace tandem::gateway
