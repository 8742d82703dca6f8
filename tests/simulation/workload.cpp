#include "simulation/workload.hpp"

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

constexpr const char* fragile_cell = "cell/fragile";

}  // namespace

Workload::Workload(Cluster& cluster, Load load) : cluster_(cluster), load_(load), history_(cluster.world()) {
    for (std::size_t number = 0; number < load.clients; ++number) {
        const auto box = static_cast<BoxId>(cluster.world().random().below(cluster.box_count()));
        clients_.push_back(&cluster.add_client(fmt::format("client{}", number), box));
    }
    for (std::size_t cell = 0; cell < load.cells; ++cell) {
        follow(client(cell), cell_name(cell));
        follow(client(cell + 1), cell_name(cell));
    }
}

void Workload::start() {
    running_ = true;
    act();
}

void Workload::act() {
    if (!running_) return;
    Random& random = cluster_.world().random();
    const std::string cell = cell_name(random.below(load_.cells));
    Client& sender = *random.among(clients_);
    for (int burst = random.chance(0.1) ? 4 : 1; burst > 0; --burst) send(sender, cell, load_.steps);
    if (random.chance(0.3)) read(*random.among(clients_), cell_name(random.below(load_.cells)));
    cluster_.world().after(random.between({}, 2 * load_.gap), [this] { act(); });
}

void Workload::send(Client& client, const std::string& cell, std::uint32_t steps) {
    const std::uint64_t number = history_.on_sent(cell, client.name());
    const Start start{client.name(), number, {load_.cells, steps}, std::string(number == 1 ? load_.ballast : 0, 'x')};
    ++unanswered_;
    client.send(cell, encode_message(start), [this, &client, cell, number](const answer::Any& answer) {
        --unanswered_;
        const auto* saved = std::get_if<answer::Saved>(&answer);
        const auto* duplicate = std::get_if<answer::Duplicate>(&answer);
        if (saved == nullptr && duplicate == nullptr) return cluster_.world().fail("{} refused a sound input", cell);
        ++acknowledged_[client.name()];
        history_.on_acknowledged(cell, client.name(), number, saved != nullptr ? saved->reply : duplicate->reply);
    });
}

void Workload::read(Client& client, const std::string& cell) {
    ++unanswered_;
    client.call(cluster_.shard_of(cell), request::Read{cell},
                [this, cell, floor = history_.known_notes(cell)](const answer::Any& answer) {
                    --unanswered_;
                    Cell state;
                    const auto* found = std::get_if<answer::State>(&answer);
                    if (found != nullptr && !decode_value(found->state, state))
                        cluster_.world().fail("the state of {} is unreadable", cell);
                    history_.on_read(cell, floor, state.mark);
                });
}

void Workload::follow(Client& client, const std::string& cell) {
    const auto position = std::make_shared<RecordNumber>(0);
    readers_.emplace_back(cell, position);
    client.follow(cell, [this, cell, position](RecordNumber number, ByteView message) {
        *position = number;
        history_.on_record(cell, number, message);
    });
}

void Workload::poison() {
    if (!std::exchange(has_poisoned_, true)) {
        history_.exempt(fragile_cell);
        follow(client(0), fragile_cell);
    }
    cluster_.world().trace("poison for shard {}", cluster_.shard_of(fragile_cell));
    send(client(0), fragile_cell);
    client(0).send(fragile_cell, encode_message(Poison{}));
    send(client(0), fragile_cell);
    if (poisons_++ == 0) skip_poison();
}

void Workload::skip_poison() {
    cluster_.world().after(300ms, [this] {
        const ShardId shard = cluster_.shard_of(fragile_cell);
        client(1).call(shard, request::Read{fragile_cell}, [this, shard](const answer::Any& read) {
            const auto* state = std::get_if<answer::State>(&read);
            if (state == nullptr || !state->process.parked) return skip_poison();
            const request::Resume resume{fragile_cell, true, ProducerId{cluster_.world().random().bits()}};
            client(1).call(shard, resume, [this](const answer::Any& answer) {
                if (!std::holds_alternative<answer::Done>(answer))
                    cluster_.world().fail("a parked cell was not resumed");
                if (--poisons_ > 0) skip_poison();
            });
        });
    });
}

void Workload::deploy() {
    if (std::exchange(has_deployed_, true)) return;
    cluster_.world().trace("a deploy begins");
    ask_every_shard(request::Prepare{next_module}, [this] { ask_every_shard(request::Switch{next_module}, [] {}); });
}

void Workload::ask_every_shard(const request::Any& request, const Job& then) {
    const std::uint32_t count = cluster_.map().shard_count();
    const auto left = std::make_shared<std::uint32_t>(count);
    unanswered_ += *left;
    for (ShardId shard = 0; shard < count; ++shard) {
        client(shard).call(shard, request, [this, left, count, request, then](const answer::Any& answer) {
            --unanswered_;
            if (!std::holds_alternative<answer::Modules>(answer)) cluster_.world().fail("a shard refused a deploy");
            if (--*left == 0) cluster_.map().shard_count() == count ? then() : ask_every_shard(request, then);
        });
    }
}

bool Workload::at_rest() const {
    return unanswered_ == 0 && poisons_ == 0 && history_.complete() &&
           std::ranges::all_of(readers_,
                               [&](const auto& reader) { return *reader.second == history_.notes_seen(reader.first); });
}

Duration Workload::finish() {
    running_ = false;
    const auto come_to_rest = [&] { return cluster_.run_until([&] { return at_rest(); }, 30s); };
    bool rested = come_to_rest();
    // Reads show any events whose records have not come.
    for (std::size_t cell = 0; rested && cell < load_.cells; ++cell) read(client(cell), cell_name(cell));
    rested = rested && come_to_rest();

    const Duration longest_wait = history_.check();
    World& world = cluster_.world();
    if (cluster_.divergences() > 0)
        world.fail("a copy differed from its primary: {}", fmt::join(cluster_.alerts(), "; "));
    if (!rested)
        world.fail("the work never ended: {} requests unanswered, {} poisons not skipped", unanswered_, poisons_);
    return longest_wait;
}

}  // namespace tandem::sim
