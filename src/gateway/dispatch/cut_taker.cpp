#include "gateway/dispatch/cut_taker.hpp"

#include <fmt/format.h>

#include "base/rare.hpp"
#include "cluster/health.hpp"
#include "gateway/dispatch/fan_out.hpp"

namespace tandem::gateway {
namespace {

ModuleHash latest_of(const std::vector<ModuleHash>& modules) {
    return modules.empty() ? ModuleHash{} : modules.back();
}

class CutTaker final : public Caller, public std::enable_shared_from_this<CutTaker> {
public:
    CutTaker(Dispatcher& dispatcher, CutId id, CutContents contents, std::string plan,
             std::function<void(const TakenCut&)> done, int tries_left = 30)
        : dispatcher_(dispatcher),
          calls_(dispatcher.calls()),
          contents_(std::move(contents)),
          plan_(std::move(plan)),
          done_(std::move(done)),
          tries_left_(tries_left),
          taken_(calls_.shard_count()),
          cut_{id, calls_.layout()} {
        cut_.units.resize(calls_.shard_count());
        for (const ShardId shard : every_shard(calls_)) was_amid_split_.push_back(is_amid_split(calls_, shard));
    }

    void open() {
        ask_each([&](ShardId /*shard*/) { return opening(); }, &CutTaker::take);
    }

    void on_answer(std::uint64_t shard, const answer::Any& answer) override {
        if (std::holds_alternative<answer::Unfinished>(answer)) {
            calls_.call(static_cast<ShardId>(shard), opening(), shared_from_this(), shard);
            return;
        }
        std::visit(wire::Overloaded{[&](const answer::Cut& part) { add(static_cast<ShardId>(shard), part); },
                                    [](const answer::Done& /*done*/) {},
                                    [&](const answer::Full& full) { cut_.problem = full.detail; },
                                    [&](const auto& /*other*/) { is_lost_ = true; }},
                   answer);
        count_one();
    }

    void on_failure(std::uint64_t shard, Failure failure) override {
        is_lost_ |= failure == Failure::split;
        if (failure == Failure::busy &&
            (was_amid_split_[shard] || is_amid_split(calls_, static_cast<ShardId>(shard)))) {
            splitting_ = static_cast<ShardId>(shard);
        } else {
            cut_.problem = fmt::format("shard {} is not serving. See tandem status, and try again", shard);
        }
        count_one();
    }

private:
    [[nodiscard]] request::Any opening() const {
        const auto splits = static_cast<std::uint32_t>(cut_.layout.splits().size());
        if (!plan_.empty()) return request::OpenQuery{cut_.id, plan_, splits};
        return request::OpenCut{cut_.id, contents_, splits};
    }

    void ask_each(const auto& request_for, void (CutTaker::*next)()) {
        next_ = next;
        waiting_ = cut_.layout.size();
        for (ShardId shard = 0; shard < cut_.layout.size(); ++shard)
            calls_.call(shard, request_for(shard), shared_from_this(), shard);
    }

    void count_one() {
        if (--waiting_ != 0) return;
        if (is_lost_) cut_.problem = cut_is_lost;
        if (cut_.problem.empty() && splitting_) {
            cut_.problem = explain_unended_split(*splitting_) + ". See tandem status, and try again";
            is_lost_ = true;
            tries_left_ -= std::min(tries_left_, 2);  // Each such try has taken seconds.
        }
        if (cut_.problem.empty()) return (this->*next_)();
        tell_every_shard(calls_, cut_.id, CutStep::drop);
        if (!is_lost_ || tries_left_ == 0) return finish();
        TANDEM_RARE("dispatch: a cut is taken again");
        const CutId next{static_cast<std::uint64_t>(cut_.id) + 1};
        std::make_shared<CutTaker>(dispatcher_, next, contents_, plan_, done_, tries_left_ - 1)->open();
    }

    // Shards hold their answers until all have cut. One whose node lags has as good as cut once it has committed.
    void place() {
        const auto placed = std::make_shared<std::size_t>();
        ask_shards(
            calls_, every_shard(calls_), request::AdvanceCut{cut_.id, CutStep::place},
            [placed](ShardId /*shard*/, const answer::Any& answer) {
                *placed += std::holds_alternative<answer::Done>(answer) ? 1 : 0;
            },
            [&calls = calls_, id = cut_.id, shards = calls_.shard_count(), placed](const auto& silent) {
                if (silent.empty() && *placed == shards) tell_every_shard(calls, id, CutStep::placed);
            });
    }

    void take() {
        if (dispatcher_.map()) place();
        ask_each([&](ShardId /*shard*/) { return request::AdvanceCut{cut_.id, CutStep::take}; }, &CutTaker::seal);
    }

    void add(ShardId shard, const answer::Cut& part) {
        if (contents_.is_backup() &&
            (part.is_deploying || (has_parts_ && latest_of(part.modules) != latest_of(cut_.modules)))) {
            cut_.problem = "a deploy is under way. Try again when it has ended";
        }
        // Its shards would be mixed in a restore, so a backup waits for a table's switch to end.
        is_lost_ |= contents_.is_backup() && has_parts_ && part.tables != tables_;
        tables_ = part.tables;
        has_parts_ = true;
        cut_.running.insert(latest_of(part.modules));
        // A shard that has lost entries may have missed a module which has since been replaced.
        std::vector<ModuleHash> fewer = part.modules;
        if (fewer.size() >= cut_.modules.size()) fewer.swap(cut_.modules);
        for (const ModuleHash module : fewer) {
            if (std::ranges::count(cut_.modules, module) == 0) cut_.modules.insert(cut_.modules.begin(), module);
        }
        cut_.units[shard] = part.units;
        for (const auto& [from, highest] : part.taken) {
            taken_.at(from).resize(taken_.size());
            taken_[from][shard] = highest;
        }
    }

    void seal() {
        cut_.time = dispatcher_.history().latest_committed();
        ask_each(
            [&](ShardId shard) {
                return request::AdvanceCut{cut_.id, CutStep::seal, std::move(taken_[shard])};
            },
            &CutTaker::finish);
    }

    void finish() { done_(cut_); }

    Dispatcher& dispatcher_;
    Calls& calls_;
    CutContents contents_;
    std::string plan_;
    std::function<void(const TakenCut&)> done_;
    int tries_left_;
    bool is_lost_ = false;
    std::vector<bool> was_amid_split_;            // By shard.
    std::optional<ShardId> splitting_;            // One that has turned the cut away for that.
    std::vector<std::vector<SendNumber>> taken_;  // By sender, and then by receiver.
    TakenCut cut_;
    bool has_parts_ = false;
    wire::Fixed64 tables_{};
    std::size_t waiting_ = 0;
    void (CutTaker::*next_)() = nullptr;
};

}  // namespace

void take_cut(Dispatcher& dispatcher, CutId id, const CutContents& contents,
              std::function<void(const TakenCut&)> done) {
    std::make_shared<CutTaker>(dispatcher, id, contents, "", std::move(done))->open();
}

void take_cut_for_query(Dispatcher& dispatcher, CutId id, std::string plan, std::function<void(const TakenCut&)> done) {
    const CutContents states{CutContents::Kind::states};
    std::make_shared<CutTaker>(dispatcher, id, states, std::move(plan), std::move(done))->open();
}

void tell_every_shard(Calls& calls, CutId id, CutStep step) {
    ask_shards(
        calls, every_shard(calls), request::AdvanceCut{id, step},
        [](ShardId /*shard*/, const answer::Any& /*answer*/) {}, [](const std::vector<ShardId>& /*silent*/) {});
}

}  // namespace tandem::gateway
