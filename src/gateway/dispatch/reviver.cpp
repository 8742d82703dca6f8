#include "gateway/dispatch/reviver.hpp"

#include <set>

#include "base/protocol_12.hpp"
#include "gateway/dispatch/revival_survey.hpp"
#include "protocol/refusal_queue.hpp"

namespace tandem {
namespace {

using OnRevivalAnswer = std::function<void(const answer::Any*)>;  // Null if the call has failed.

struct RevivalCaller final : Caller {
    explicit RevivalCaller(OnRevivalAnswer next) : next(std::move(next)) {}
    void on_answer(std::uint64_t /*tag*/, const answer::Any& answer) override { next(&answer); }
    void on_failure(std::uint64_t /*tag*/, Failure /*failure*/) override { next(nullptr); }

    OnRevivalAnswer next;
};

// Otherwise it is an earlier one of that name. The owner of a queue of refusals may change the rest of its prefix.
bool is_same_consumer(const ConsumerSpec& one, const ConsumerSpec& other) {
    if (one.name.starts_with(refusal_queue_name))
        return one.prefix.starts_with(other.prefix.substr(0, queue_owner_mark_size));
    return one.prefix == other.prefix && one.types == other.types;
}

}  // namespace

// One try for every shard that is set back. Whatever fails is left to the next, and so is all that follows a change of
// modules, since that converts the tables.
class Reviver::Round : public std::enable_shared_from_this<Round> {
public:
    explicit Round(Reviver& reviver) : reviver_(reviver), survey_{reviver.dispatcher_.map()} {}

    void begin() {
        std::vector<ShardId> shards;
        for (ShardId shard = 0; shard < map().shard_count(); ++shard) {
            if (map().is_set_back(shard) || survey_.is_sound(shard)) shards.push_back(shard);
        }
        gather(shards, request::WhichModules{}, survey_.modules, &Round::on_modules);
    }

    [[nodiscard]] const Map& map() const { return *survey_.map; }
    [[nodiscard]] const RevivalSurvey::TablePlan& tables() const { return tables_; }
    // All sound shards agree on the consumers, so one of them is enough.
    [[nodiscard]] std::vector<ShardId> fewest_sources() const {
        std::vector<ShardId> sources = survey_.sources();
        if (survey_.is_sound(sources.front())) sources.resize(1);
        return sources;
    }

    // Those of which the ledger knows more than the map's list. Only a restore takes anything of a process beyond the
    // shards that stem from its first one.
    [[nodiscard]] std::vector<LedgerEntry> earlier_erasures(ShardId shard) const {
        const Layout layout = map().layout();
        const auto stem = [&](Point point) { return first_shard_at(point, layout.first_count()); };
        const ShardId own = stem(static_cast<Point>(layout.range_of(shard).from));
        const bool was_restored = map().later.since_9.restore != RestoreStage::none;
        std::vector<LedgerEntry> kin;
        std::ranges::copy_if(earlier_erasures_, std::back_inserter(kin), [&](const LedgerEntry& entry) {
            return !entry.process.is_only_a_name() && (was_restored || stem(entry.process.point) == own);
        });
        return kin;
    }

    void ask(ShardId shard, const request::Any& request, OnRevivalAnswer next) {
        Calls& calls = reviver_.dispatcher_.calls();
        const auto caller = std::make_shared<RevivalCaller>(
            [self = shared_from_this(), next = std::move(next)](const answer::Any* answer) { next(answer); });
        const auto set_back = std::ranges::find(map().later.set_back, shard, &SetBack::shard);
        if (set_back == map().later.set_back.end()) {
            calls.call(shard, request, caller);
            return;
        }
        Buffer command;
        std::visit([&](const auto& frame) { wire::put_frame<request::Any>(command, frame); }, request);
        calls.call(shard, request::Revive{set_back->since, command.view()}, caller);
    }

    void change_map(const change::Any& change, std::function<void()> once_made) {
        const auto on_result = [self = shared_from_this(), go_on = std::move(once_made)](const ChangeResult& result) {
            if (result.kind == ChangeResult::Kind::made) go_on();
        };
        reviver_.change_map_(change, on_result, {});
    }

private:
    template <class Answer>
    void gather(const std::vector<ShardId>& shards, const request::Any& request, std::map<ShardId, Answer>& answers,
                void (Round::*next)()) {
        const auto waiting = std::make_shared<std::size_t>(shards.size());
        for (const ShardId shard : shards) {
            ask(shard, request, [=, this, &answers](const answer::Any* answer) {
                if (const auto* const expected = std::get_if<Answer>(answer)) answers[shard] = *expected;
                if (--*waiting == 0) (this->*next)();
            });
        }
    }

    void on_modules() {
        const Map& latest = *reviver_.dispatcher_.map();
        const std::vector<ShardId> sources = survey_.sources();
        if (sources.empty() || latest.later.set_back != map().later.set_back || latest.modules != map().modules) return;
        std::vector<ShardId> level;
        for (const auto& [shard, modules] : survey_.modules) {
            std::vector<request::Any> steps = survey_.missed_steps(shard);
            if (steps.empty()) level.push_back(shard);
            take_steps(shard, std::move(steps));
        }
        if (!std::ranges::includes(level, sources)) return;
        for (const SetBack& set_back : map().later.set_back) {
            if (std::ranges::binary_search(level, set_back.shard)) ready_.push_back(set_back);
        }
        if (ready_.empty()) return;
        gather(level, request::ListTables{}, survey_.tables, &Round::on_tables);
    }

    void take_steps(ShardId shard, std::vector<request::Any> steps) {
        if (steps.empty()) return;
        ask(shard, steps.front(), [this, shard, steps](const answer::Any* answer) {
            if (std::get_if<answer::Unfinished>(answer) != nullptr) take_steps(shard, steps);
            if (std::get_if<answer::Modules>(answer) != nullptr) take_steps(shard, {steps.begin() + 1, steps.end()});
        });
    }

    void on_tables() {
        std::optional<RevivalSurvey::TablePlan> plan = survey_.plan_tables();
        if (!plan) return;
        tables_ = std::move(*plan);
        if (!tables_.keep.coming) return gather_erasures();
        ask(tables_.holder_of_coming, request::ListTables{.with_coming_value = true},
            [this](const answer::Any* answer) {
                const auto* const listed = std::get_if<answer::TableList>(answer);
                if (listed == nullptr || !listed->coming || listed->coming->change != tables_.keep.coming->change)
                    return;
                tables_.keep.coming = listed->coming;
                gather_erasures();
            });
    }

    void gather_erasures() {
        reviver_.gather_erasures_(map().version, [self = shared_from_this()](AllErasures all) {
            if (!all) return;
            self->keep_unlisted(std::move(*all));
            self->revive_each();
        });
    }

    void keep_unlisted(std::vector<LedgerEntry> all) {
        std::set<std::pair<wire::Fixed64, ErasureMark>> listed;
        for (const ErasedProcess& process : map().later.since_9.erased) listed.emplace(process.hash, process.mark);
        std::erase_if(all, [&](const LedgerEntry& entry) {
            return entry.remains.empty() && listed.contains({entry.process.hash, entry.process.mark});
        });
        earlier_erasures_ = std::move(all);
    }

    void revive_each();

    Reviver& reviver_;
    RevivalSurvey survey_;
    std::vector<SetBack> ready_;  // These have the right modules.
    RevivalSurvey::TablePlan tables_;
    std::vector<LedgerEntry> earlier_erasures_;
};

// Gives one shard its tables, consumers and erasures. It makes one call at a time, and ends at the first answer that it
// does not expect.
class Reviver::Revival : public std::enable_shared_from_this<Revival> {
public:
    Revival(std::shared_ptr<Round> round, SetBack set_back)
        : round_(std::move(round)), set_back_(set_back), sources_(round_->fewest_sources()) {}

    void begin() {
        expect<answer::Done>(set_back_.shard, round_->tables().keep, [this](const auto&) { adopt_table(0); });
    }

private:
    void adopt_table(std::size_t place) {
        const RevivalSurvey::TablePlan& plan = round_->tables();
        if (place == plan.holders.size()) return compare_consumers();
        const TableSummary& table = plan.keep.tables[place];
        expect<answer::Table>(
            plan.holders[place], request::ReadTable{table.name}, [=, this](const answer::Table& read) {
                if (read.version != table.version) return;
                expect<answer::Done>(set_back_.shard, request::AdoptTable{table.name, read.version, read.message},
                                     [=, this](const auto&) { adopt_table(place + 1); });
            });
    }

    // The fence comes first, so that a client's change to a consumer meanwhile is not undone.
    void compare_consumers() {
        expect<Fence>(set_back_.shard, request::Fenced{}, [this](const Fence& fence) {
            fence_ = fence;
            gather_consumers(0);
        });
    }

    [[nodiscard]] bool revives_refusals() const { return round_->map().protocol >= since::revived_refusals; }

    // With the queues of refusals.
    void list_consumers(ShardId shard, const std::function<void(const std::vector<BacklogSummary>&)>& go_on) {
        expect<answer::Backlogs>(shard, request::ListConsumers{}, [=, this](const answer::Backlogs& consumers) {
            if (!revives_refusals()) return go_on(consumers.backlogs);
            expect<answer::Backlogs>(shard, request::ListRefusalQueues{}, [=](answer::Backlogs all) {
                std::ranges::copy(consumers.backlogs, std::back_inserter(all.backlogs));
                go_on(all.backlogs);
            });
        });
    }

    void gather_consumers(std::size_t source) {
        if (source == sources_.size()) return find_deleted_consumers();
        list_consumers(sources_[source], [=, this](const std::vector<BacklogSummary>& listed) {
            for (const BacklogSummary& backlog : listed) {
                wanted_.try_emplace(backlog.spec.name, backlog.spec);
                stamps_to_copy_.emplace_back(sources_[source], backlog.spec.name);
            }
            gather_consumers(source + 1);
        });
    }

    void find_deleted_consumers() {
        list_consumers(set_back_.shard, [this](const std::vector<BacklogSummary>& own) {
            for (const BacklogSummary& backlog : own) {
                const ConsumerSpec& spec = backlog.spec;
                const auto wanted = wanted_.find(spec.name);
                if (wanted == wanted_.end() || !is_same_consumer(wanted->second, spec)) {
                    deleted_.push_back(spec.name);
                } else if (wire::encode(wanted->second) == wire::encode(spec)) {
                    wanted_.erase(wanted);  // There may be thousands, and a round that fails begins again.
                }
            }
            mend_consumers();
        });
    }

    void mend_consumers() {
        std::string name;
        Buffer command;
        if (!deleted_.empty()) {
            name = std::move(deleted_.back());
            deleted_.pop_back();
            wire::put_frame<request::Any>(command, request::DeleteConsumer{name});
        } else if (!wanted_.empty()) {
            name = wanted_.begin()->first;
            wire::put_frame<request::Any>(command, request::PutConsumer{wanted_.extract(name).mapped()});
        } else {
            return revives_refusals() ? raise_stamps(0, 0) : copy_stamps(0);
        }
        expect<answer::Done>(set_back_.shard, request::Fenced{fence_, wire::Fixed64{hash64(name)}, command.view()},
                             [this](const auto&) { mend_consumers(); });
    }

    // Stamps count the restores behind them, and the shard may have lost that count. Its next records would then lie
    // before every reader's position.
    void raise_stamps(std::size_t source, Stamp highest) {
        if (source == sources_.size()) {
            return expect<answer::Backlog>(set_back_.shard, request::RaiseStamps{highest},
                                           [this](const auto&) { repeat_earlier_erasures(); });
        }
        expect<answer::Backlog>(sources_[source], request::RaiseStamps{}, [=, this](const answer::Backlog& told) {
            raise_stamps(source + 1, std::max(highest, told.latest));
        });
    }

    // Before `since::revived_refusals`, only the consumers that exist can be given that count.
    void copy_stamps(std::size_t place) {
        if (place == stamps_to_copy_.size()) return repeat_earlier_erasures();
        const auto read_with = [=, this](Stamp latest) {
            return request::ReadBacklog{.consumer = stamps_to_copy_[place].second, .latest = latest, .page_bytes = 1};
        };
        expect<answer::Backlog>(stamps_to_copy_[place].first, read_with(0), [=, this](const answer::Backlog& read) {
            expect<answer::Backlog>(set_back_.shard, read_with(read.latest),
                                    [=, this](const auto&) { copy_stamps(place + 1); });
        });
    }

    void repeat_earlier_erasures() {
        if (earlier_erasures_.empty()) return repeat_erasures();
        const auto page = first_page_of(earlier_erasures_);
        const request::RepeatEarlierErasures repeat{{page.begin(), page.end()}};
        earlier_erasures_.erase(earlier_erasures_.begin(), earlier_erasures_.begin() + std::ssize(page));
        expect<answer::Done>(set_back_.shard, repeat, [this](const auto&) { repeat_earlier_erasures(); });
    }

    void repeat_erasures() {
        const request::RepeatErasures repeat{round_->map().later.since_9.erased};
        if (repeat.processes.empty()) return copy_hold(0);
        // What a process has emitted may be logged after its erasure, so only a second answer says how far to purge.
        expect<answer::Erased>(set_back_.shard, repeat, [this, repeat](const auto&) {
            expect<answer::Erased>(set_back_.shard, repeat,
                                   [this](const answer::Erased& done) { purge(done.through); });
        });
    }

    void purge(Position through) {
        round_->change_map(change::Purge{{{set_back_.shard, through}}},
                           [self = shared_from_this()] { self->copy_hold(0); });
    }

    // A shard that had lost a restore's hold would take inputs, and its first message would release all the others.
    void copy_hold(std::size_t source) {
        const Map& map = round_->map();
        if (source == sources_.size() || map.later.since_9.restore != RestoreStage::loaded) return finish();
        round_->ask(sources_[source], request::Restore{RestoreStep::check_release},
                    [=, this, self = shared_from_this()](const answer::Any* answer) {
                        if (answer == nullptr) return;
                        const auto* const restoring = std::get_if<answer::Restoring>(answer);
                        if (restoring == nullptr || !restoring->was_held) return copy_hold(source + 1);
                        expect<answer::Restoring>(set_back_.shard, request::Restore{RestoreStep::hold_again},
                                                  [this](const auto&) { finish(); });
                    });
    }

    void finish() {
        round_->change_map(change::CaughtUp{set_back_}, [] {});
    }

    template <class Answer>
    void expect(ShardId shard, const request::Any& request, std::function<void(const Answer&)> go_on) {
        round_->ask(shard, request, [self = shared_from_this(), go_on = std::move(go_on)](const answer::Any* answer) {
            if (const auto* const expected = std::get_if<Answer>(answer)) go_on(*expected);
        });
    }

    std::shared_ptr<Round> round_;
    SetBack set_back_;
    std::vector<ShardId> sources_;
    std::vector<LedgerEntry> earlier_erasures_ = round_->earlier_erasures(set_back_.shard);  // Yet to be repeated.
    Fence fence_;
    std::map<std::string, ConsumerSpec> wanted_;
    std::vector<std::string> deleted_;
    std::vector<std::pair<ShardId, std::string>> stamps_to_copy_;  // From which shard, and of which consumer.
};

void Reviver::Round::revive_each() {
    for (const SetBack& set_back : ready_) std::make_shared<Revival>(shared_from_this(), set_back)->begin();
}

void Reviver::tend(BoxId self) {
    if (!has_work() || !round_.expired()) return;
    const Map& map = *dispatcher_.map();
    if (std::ranges::find_if(map.boxes, &Box::serves) - map.boxes.begin() != self) return;
    const auto round = std::make_shared<Round>(*this);
    round_ = round;
    round->begin();
}

}  // namespace tandem
