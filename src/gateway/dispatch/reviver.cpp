#include "gateway/dispatch/reviver.hpp"

#include "gateway/dispatch/fan_out.hpp"

namespace tandem {

// One try for every shard that is set back. Whatever fails is left to the next.
struct Reviver::Round {
    MapPtr map;
    std::map<ShardId, answer::Modules> answered;

    // One that may yet be set back does not count, since it can have answered after that, under a later map.
    [[nodiscard]] bool is_sound(ShardId shard) const {
        return !map->is_set_back(shard) && !map->shards[shard].may_lose &&
               !std::ranges::binary_search(map->lost, shard);
    }

    // The shards to copy from: a sound one, or all if all are set back, since each may have kept something else.
    [[nodiscard]] std::vector<ShardId> sources() const {
        std::vector<ShardId> all;
        for (const auto& [shard, modules] : answered) {
            if (is_sound(shard)) return {shard};
            if (map->is_set_back(shard)) all.push_back(shard);
        }
        return all.size() == map->shard_count() ? all : std::vector<ShardId>();
    }

    // The modules that have run, in the order in which they last did.
    [[nodiscard]] std::vector<ModuleHash> deploys() const {
        const ModuleHash current = hash_of_module(map->modules.current);
        std::vector<ModuleHash> ran;
        for (const std::string& name : map->modules.known) ran.push_back(hash_of_module(name));
        for (const ModuleHash latest : {hash_of_module(map->modules.previous), current}) {
            if (std::erase(ran, latest) != 0) ran.push_back(latest);
        }
        for (const auto& [shard, modules] : answered) {
            if (is_sound(shard)) return modules.prepared ? ran : modules.known;
        }
        return ran;
    }

    // The deploys that a shard has missed, latest first. It must go through each, or its states would pass a hook by.
    [[nodiscard]] std::vector<ModuleHash> modules_after(ModuleHash running) const {
        const std::vector<ModuleHash> ran = deploys();
        const auto own = std::find(ran.rbegin(), ran.rend(), running);
        if (own == ran.rend() && running != ModuleHash{}) return {};  // It is ahead of all that is left.
        return {ran.rbegin(), own};
    }
};

// Makes one call at a time, and ends at the first answer that it does not expect.
class Reviver::Revival final : public Caller, public std::enable_shared_from_this<Revival> {
public:
    Revival(Reviver& reviver, std::shared_ptr<Round> round, SetBack set_back)
        : reviver_(reviver),
          round_(std::move(round)),
          set_back_(set_back),
          sources_(round_->sources()),
          missed_(round_->modules_after(round_->answered.at(set_back.shard).current)) {}

    void switch_modules(const answer::Modules& own) {
        if (missed_.empty()) return copy_tables(0, {});
        const ModuleHash module = missed_.back();
        missed_.pop_back();
        // The versions rise to that of the recovery, so a late step can undo neither a later one nor a later deploy.
        const std::uint64_t version = set_back_.since - missed_.size();
        const auto switch_over = [=, this](const answer::Modules& /*prepared*/) {
            expect<answer::Modules>(set_back_.shard, request::Switch{module, version},
                                    [this](const answer::Modules& now) { switch_modules(now); });
        };
        if (own.prepared == module) return switch_over(own);  // It then still knows what that deploy may drop.
        expect<answer::Modules>(set_back_.shard, request::Prepare{module, version}, switch_over);
    }

private:
    void copy_tables(std::size_t source, const std::string& after) {
        if (source == sources_.size()) return compare_consumers();
        ask(sources_[source], request::NextTable{after}, [=, this](const answer::Any& answer) {
            if (std::holds_alternative<answer::NotFound>(answer)) return copy_tables(source + 1, {});
            const auto* const found = std::get_if<answer::NamedTable>(&answer);
            if (found == nullptr) return;
            expect<answer::Done>(
                set_back_.shard, found->table,
                [this, source, name = std::string(found->table.name)](const auto&) { copy_tables(source, name); });
        });
    }

    // The fence comes first, so that a client's change to a consumer meanwhile is not undone.
    void compare_consumers() {
        expect<Fence>(set_back_.shard, request::Fenced{}, [this](const Fence& fence) {
            fence_ = fence;
            gather_consumers(0);
        });
    }

    void gather_consumers(std::size_t source) {
        if (source == sources_.size()) return find_deleted_consumers();
        expect<answer::Backlogs>(sources_[source], request::ListConsumers{}, [=, this](const answer::Backlogs& listed) {
            for (const BacklogSummary& backlog : listed.backlogs) wanted_.try_emplace(backlog.spec.name, backlog.spec);
            gather_consumers(source + 1);
        });
    }

    void find_deleted_consumers() {
        expect<answer::Backlogs>(set_back_.shard, request::ListConsumers{}, [this](const answer::Backlogs& own) {
            for (const BacklogSummary& backlog : own.backlogs) {
                const ConsumerSpec& spec = backlog.spec;
                const auto wanted = wanted_.find(spec.name);
                if (wanted == wanted_.end() || wanted->second.prefix != spec.prefix ||
                    wanted->second.types != spec.types)
                    deleted_.push_back(spec.name);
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
            return reviver_.change_map_(
                change::CaughtUp{set_back_}, [round = round_](const ChangeResult&) {}, always_wanted);
        }
        expect<answer::Done>(set_back_.shard, request::Fenced{fence_, wire::Fixed64{hash64(name)}, command.view()},
                             [this](const auto&) { mend_consumers(); });
    }

    template <class Answer>
    void expect(ShardId shard, const request::Any& request, std::function<void(const Answer&)> go_on) {
        ask(shard, request, [go_on = std::move(go_on)](const answer::Any& answer) {
            if (const auto* const expected = std::get_if<Answer>(&answer)) go_on(*expected);
        });
    }

    void ask(ShardId shard, const request::Any& request, std::function<void(const answer::Any&)> next) {
        next_ = std::move(next);
        reviver_.dispatcher_.calls().call(shard, request, shared_from_this());
    }

    void on_answer(std::uint64_t /*tag*/, const answer::Any& answer) override { std::exchange(next_, {})(answer); }
    void on_failure(std::uint64_t /*tag*/, Failure /*failure*/) override {}

    Reviver& reviver_;
    std::shared_ptr<Round> round_;
    SetBack set_back_;
    std::vector<ShardId> sources_;
    std::vector<ModuleHash> missed_;
    Fence fence_;
    std::map<std::string, ConsumerSpec> wanted_;
    std::vector<std::string> deleted_;
    std::function<void(const answer::Any&)> next_;
};

void Reviver::tend(BoxId self) {
    if (!has_work() || !round_.expired()) return;
    const MapPtr& map = dispatcher_.map();
    // A deploy switches these shards too, and must end first.
    if (!map->modules.deploying.empty() || std::ranges::find_if(map->boxes, &Box::serves) - map->boxes.begin() != self)
        return;
    const auto round = std::make_shared<Round>(Round{map});
    round_ = round;
    Calls& calls = dispatcher_.calls();
    gateway::ask_shards(
        calls, gateway::every_shard(calls), request::WhichModules{},
        [round](ShardId shard, const answer::Any& answer) {
            if (const auto* const modules = std::get_if<answer::Modules>(&answer)) round->answered[shard] = *modules;
        },
        [this, round](const std::vector<ShardId>& /*silent*/) {
            if (round->sources().empty() || dispatcher_.map()->later.set_back != round->map->later.set_back) return;
            for (const SetBack& set_back : round->map->later.set_back) {
                if (round->answered.contains(set_back.shard))
                    std::make_shared<Revival>(*this, round, set_back)
                        ->switch_modules(round->answered.at(set_back.shard));
            }
        });
}

}  // namespace tandem
