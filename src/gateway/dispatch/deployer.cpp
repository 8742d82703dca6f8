#include "gateway/dispatch/deployer.hpp"

#include <fmt/format.h>

#include <charconv>
#include <set>

#include "base/rare.hpp"
#include "gateway/dispatch/fan_out.hpp"

namespace tandem {
namespace {

using gateway::Haste;
using Kind = DeployResult::Kind;

constexpr Duration abandoned_after = std::chrono::seconds(3);
// One shard's check can take a call's whole patience, and the leases of the others must outlast that.
constexpr Duration renew_checks_after = std::chrono::seconds(2);
// What is left of the leases then lets another gateway take the deploy over in time.
constexpr Duration must_begin_within = check_lease - abandoned_after - std::chrono::seconds(1);

constexpr const char* has_lapsed =
    "nothing has switched, because the check took too long or another deploy came in between. Try again";

}  // namespace

std::string name_of_module(ModuleHash hash) {
    return hash == ModuleHash{} ? "" : fmt::format("{:016x}", static_cast<std::uint64_t>(hash));
}

ModuleHash hash_of_module(std::string_view name) {
    std::uint64_t hash = 0;
    std::from_chars(name.begin(), name.end(), hash, 16);
    return ModuleHash{hash};
}

class Deployer::Rollout : public std::enable_shared_from_this<Rollout> {
public:
    Rollout(Deployer& deployer, DeployOrder order, Done done)
        : deployer_(deployer), order_(std::move(order)), hash_(hash_of_module(order_.module)), done_(std::move(done)) {}

    // The first pass is wary, since a hook that crashes restarts the nodes of each shard that tries it.
    void check() {
        gateway::ask_shards_warily(
            deployer_.dispatcher_.calls(), request::DryCheck{{hash_, order_.drops}},
            [this](ShardId /*shard*/, const answer::Any& answer) { take(answer); },
            [self = shared_from_this()](const std::vector<ShardId>& silent) { self->on_checked(silent.size()); },
            [this] { return !refusal_ && order_.consent.is_wanted(); });
    }

    // `map` names the module as deploying.
    void prepare(const Map& map) {
        version_ = map.version;
        began_ = map.modules.began;
        order_.drops = map.modules.drops;
        running_.clear();
        is_conditional_ = order_.module != map.modules.current;
        ask_to_prepare();
    }

private:
    // The second pass binds the shards, so processes may be waiting. It is quick, and tries only what has changed
    // since.
    void bind() {
        std::vector<ShardId> unbound;
        while (bound_ < deployer_.dispatcher_.calls().shard_count()) unbound.push_back(bound_++);
        ask(unbound, request::Check{hash_, order_.drops}, &Rollout::on_checked, Haste::all_at_once);
    }

    void ask_to_prepare() {
        const request::Prepare prepare{hash_, version_, order_.drops};
        ask_all(is_conditional_ ? request::Any(request::PrepareIfFit{prepare, began_}) : prepare,
                &Rollout::on_prepared);
    }

    void note(const answer::Modules& modules) {
        running_.insert(modules.current);
        if (is_conditional_ && modules.current != hash_ && modules.prepared != hash_)
            turning_back_ = {began_, std::ranges::count(modules.known, hash_) != 0};
    }

    void take(const answer::Any& answer) {
        if (const auto* refused = std::get_if<answer::Refused>(&answer)) refusal_ = refused->detail;
        if (const auto* modules = std::get_if<answer::Modules>(&answer)) note(*modules);
        has_lapsed_ |= std::holds_alternative<answer::NotFound>(answer);
    }

    void ask_all(const request::Any& request, void (Rollout::*next)(std::size_t silent)) {
        ask(gateway::every_shard(deployer_.dispatcher_.calls()), request, next);
    }

    void ask(const std::vector<ShardId>& shards, const request::Any& request, void (Rollout::*next)(std::size_t silent),
             Haste haste = Haste::few_for_each_box) {
        gateway::ask_shards(
            deployer_.dispatcher_.calls(), shards, request,
            [this](ShardId /*shard*/, const answer::Any& answer) { take(answer); },
            [self = shared_from_this(), next](const std::vector<ShardId>& silent) { (*self.*next)(silent.size()); },
            haste);
    }

    void change_map(const change::Any& change, void (Rollout::*next)(const ChangeResult&), const Consent& consent) {
        deployer_.change_map_(
            change, [self = shared_from_this(), next](const auto& result) { (*self.*next)(result); }, consent);
    }

    [[nodiscard]] bool is_outdated() const {
        if (!order_.assumes || running_.size() != 1) return false;
        const std::string running = name_of_module(*running_.begin());
        return running != order_.assumes->current && running != order_.assumes->deploying;
    }

    // The command may have begun this deploy at a box that then died, and it will go on whatever a check says now.
    // Only the coordinator knows, so it is asked to join that deploy, which begins no other.
    void refuse_unless_begun() {
        const auto& map = deployer_.dispatcher_.map();
        if (order_.only_check || (map && map->modules.current == order_.module)) return refuse(Kind::refused);
        change_map(change::BeginDeploy{order_.module, order_.drops, order_.module}, &Rollout::on_asked_to_join,
                   order_.consent);
    }

    void on_asked_to_join(const ChangeResult& joined) {
        if (joined.kind != ChangeResult::Kind::made)
            return refuse(joined.kind == ChangeResult::Kind::refused ? Kind::refused : Kind::unknown);
        refusal_.reset();
        on_begun(joined);
    }

    void refuse(Kind kind) const {
        const DeployResult result{kind, refusal_.value_or("")};
        kind == Kind::refused ? call_off(result) : done_(result);
    }

    // For a deploy that is known not to have begun. A shard that misses the word waits for its lease to run out.
    void call_off(const DeployResult& result) const {
        Calls& calls = deployer_.dispatcher_.calls();
        if (is_binding_) {
            for (const ShardId shard : gateway::every_shard(calls)) calls.tell(shard, request::KeepCheck{hash_, false});
        }
        done_(result);
    }

    void renew_checks() {
        renewed_ = deployer_.dispatcher_.calls().now();
        std::vector<ShardId> shards = gateway::every_shard(deployer_.dispatcher_.calls());
        shards.resize(bound_);
        ask(shards, request::KeepCheck{hash_}, &Rollout::check_on_or_begin);
    }

    void check_again() {
        is_binding_ = true;
        running_.clear();
        renewed_ = deployer_.dispatcher_.calls().now();
        bind();
    }

    void on_checked(std::size_t silent) {
        const bool is_due = deployer_.dispatcher_.calls().now() - renewed_ >= renew_checks_after;
        if (is_due && is_binding_ && !refusal_ && silent == 0) return renew_checks();
        check_on_or_begin(silent);
    }

    void check_on_or_begin(std::size_t silent) {
        if (has_lapsed_) return call_off({Kind::unknown, has_lapsed});
        if (!order_.consent.is_wanted())
            return call_off({Kind::unknown, "nothing has switched, because the deploy is no longer wanted"});
        if (is_binding_ && !refusal_ && silent == 0 && bound_ < deployer_.dispatcher_.calls().shard_count())
            return bind();
        if (is_outdated())
            return call_off({Kind::outdated, "this box has not yet heard of the latest deploy: try again"});
        if (refusal_) return refuse_unless_begun();
        if (silent > 0) {
            return call_off(
                {Kind::unknown,
                 fmt::format("nothing has switched, because at least {} shards did not answer, or still have messages "
                             "on their way from before the last deploy. See tandem status, and try again",
                             silent)});
        }
        if (order_.only_check) return done_({});
        if (!is_binding_) return check_again();
        // Shards that differ are in the middle of a deploy, which this one may only join.
        const std::string replaces = running_.size() == 1 ? name_of_module(*running_.begin()) : order_.module;
        change_map(change::BeginDeploy{order_.module, order_.drops, replaces}, &Rollout::on_begun,
                   consent_while_checks_stand());
    }

    [[nodiscard]] Instant latest_beginning() const {
        return is_binding_ ? renewed_ + must_begin_within : Instant::max();
    }

    // A pause of this box, a slow client or a slow map can each outlast the leases.
    [[nodiscard]] Consent consent_while_checks_stand() const {
        Consent consent = order_.consent;
        consent.is_wanted = [by_client = consent.is_wanted, clock = deployer_.clock_, until = latest_beginning()] {
            return by_client() && clock() < until;
        };
        return consent;
    }

    void on_begun(const ChangeResult& begun) {
        if (begun.kind == ChangeResult::Kind::refused) return call_off({Kind::conflict, begun.detail});
        if (begun.kind != ChangeResult::Kind::made) {
            const bool is_late = deployer_.clock_() >= latest_beginning();
            return done_(
                {Kind::unknown,
                 is_late ? "the map did not answer while the check stood, so the deploy may not have begun. Try again"
                         : begun.detail});
        }
        // A deploy leaves the map only once it is done, or has been turned back.
        const Modules& modules = begun.map->modules;
        if (modules.deploying != order_.module) {
            const bool has_run = modules.current == order_.module || modules.previous == order_.module;
            return done_(has_run ? DeployResult{}
                                 : DeployResult{Kind::unknown, "another deploy came in between; try again"});
        }
        prepare(*begun.map);
    }

    void on_prepared(std::size_t silent) {
        if (refusal_ || silent > 0) return leave_unfinished(silent);
        if (!turning_back_) return ask_all(request::Switch{hash_, version_}, &Rollout::on_switched);
        if (!running_.contains(hash_)) return change_map(*turning_back_, &Rollout::on_turned_back, {});
        // A shard's disks have gone back, and others have switched since.
        is_conditional_ = false;
        turning_back_.reset();
        ask_to_prepare();
    }

    void on_turned_back(const ChangeResult& turned) {
        // The next try's check names the state.
        const auto report = [done = done_](const DeployResult& /*of_going_back*/) {
            done({Kind::unknown, has_lapsed});
        };
        if (turned.kind != ChangeResult::Kind::made || turned.map->modules.deploying.empty()) return report({});
        std::make_shared<Rollout>(deployer_, DeployOrder{turned.map->modules.deploying}, report)->prepare(*turned.map);
    }

    void on_switched(std::size_t silent) {
        if (refusal_ || silent > 0) return leave_unfinished(silent);
        change_map(change::EndDeploy{order_.module, version_}, &Rollout::on_ended, {});
    }

    // A refusal means that another gateway has ended the same deploy first.
    void on_ended(const ChangeResult& ended) {
        done_(ended.kind == ChangeResult::Kind::unknown ? DeployResult{Kind::unknown, ended.detail} : DeployResult{});
    }

    void leave_unfinished(std::size_t silent) const {
        done_({Kind::unknown,
               fmt::format("the deploy is not finished, because {}. The cluster keeps trying; see tandem status",
                           refusal_.value_or(fmt::format("{} shards did not answer", silent)))});
    }

    Deployer& deployer_;
    DeployOrder order_;
    ModuleHash hash_;
    Done done_;
    ShardId bound_ = 0;  // The second pass has asked the shards below.
    bool is_binding_ = false;
    Instant renewed_;
    bool has_lapsed_ = false;
    std::uint64_t version_ = 0;
    std::uint64_t began_ = 0;
    bool is_conditional_ = false;  // Its preparing.
    std::optional<change::TurnDeployBack> turning_back_;
    std::optional<std::string> refusal_;
    std::set<ModuleHash> running_;
};

void Deployer::deploy(DeployOrder order, Done done) {
    std::make_shared<Rollout>(*this, std::move(order), std::move(done))->check();
}

void Deployer::tend(BoxId self) {
    const Map& map = *dispatcher_.map();
    const Instant now = dispatcher_.calls().now();
    if (std::exchange(watched_, map.modules.began) != map.modules.began) due_ = now + abandoned_after;
    if (map.modules.deploying.empty() || finishing_ || now < due_) return;
    if (std::ranges::find_if(map.boxes, &Box::serves) - map.boxes.begin() != self) return;
    TANDEM_RARE("a deploy is finished by another gateway");
    finishing_ = true;
    std::make_shared<Rollout>(*this, DeployOrder{map.modules.deploying}, [this](const DeployResult& /*result*/) {
        finishing_ = false;
        due_ = dispatcher_.calls().now() + abandoned_after;
    })->prepare(map);
}

}  // namespace tandem
