#include "simulation/historian.hpp"

#include <ranges>

namespace tandem::sim {
namespace {

using namespace std::chrono_literals;

constexpr const char* consumer = "historian";

}  // namespace

Historian::Historian(Cluster& cluster, Workload& workload, std::uint64_t quota_bytes)
    : cluster_(cluster), workload_(workload), client_(cluster.add_client(consumer)) {
    if (!cluster_.run_until([&] { return cluster_.healthy(); })) cluster_.world().fail("the cluster never began");
    await_every_shard(request::PutConsumer{{consumer, "cell/", {}, quota_bytes}},
                      [this](const answer::Any& answer) { expect_done(answer); });
}

void Historian::start() {
    client_.consume(consumer, [this](const KeptRecord& record, StreamPosition position) { take(record, position); });
    acknowledge_later();
}

void Historian::take(const KeptRecord& record, StreamPosition position) {
    Mark& mark = marks_[std::string(record.process)];
    const std::optional<Note> note = decode_message<Note>(record.message);
    if (record.number != mark.notes + 1 || !note || note->chain != note->extend(mark.chain)) {
        return cluster_.world().fail("the consumer got record {} of {}, which does not follow its record {}",
                                     record.number, record.process, mark.notes);
    }
    mark = {record.number, note->chain};
    position_ = position;
    ++records_;
}

void Historian::acknowledge_later() {
    cluster_.world().after(cluster_.world().random().between(10ms, 1500ms), [this] {
        if (is_finished_) return;
        ask_every_shard(
            request::Acknowledge{consumer, "", position_}, [this](const answer::Any& answer) { expect_done(answer); },
            [this] { acknowledge_later(); });
    });
}

void Historian::finish() {
    is_finished_ = true;
    const auto has_all = [&] {
        return std::ranges::all_of(std::views::iota(0U, workload_.load().cells), [&](std::uint32_t cell) {
            return marks_[cell_name(cell)].notes == workload_.history().notes_seen(cell_name(cell));
        });
    };
    if (!cluster_.run_until(has_all, 30s)) cluster_.world().fail("the consumer lacks some records");
    cluster_.run_for(1s);  // For those of a cell outside the routes.
    await_every_shard(request::Acknowledge{consumer, "", position_},
                      [this](const answer::Any& answer) { expect_done(answer); });
    if (const BacklogTotal left = backlog(); left.records != 0 || left.bytes != 0)
        cluster_.world().fail("{} records of {} bytes are kept though all are acknowledged", left.records, left.bytes);
}

BacklogTotal Historian::backlog() {
    const auto total = std::make_shared<BacklogTotal>();
    await_every_shard(request::ListConsumers{}, [total](const answer::Any& answer) {
        for (const BacklogSummary& part : std::get<answer::Backlogs>(answer).backlogs) total->add(part);
    });
    return *total;
}

// A shard that splits meanwhile answers only for what is left to it, so all are then asked again.
void Historian::ask_every_shard(const request::Any& request, const Client::OnAnswer& on_answer, const Job& then) {
    const std::uint32_t count = cluster_.map().shard_count();
    const auto left = std::make_shared<std::uint32_t>(count);
    for (ShardId shard = 0; shard < count; ++shard) {
        client_.call(shard, request, [=, this](const answer::Any& answer) {
            on_answer(answer);
            if (--*left == 0)
                cluster_.map().shard_count() == count ? then() : ask_every_shard(request, on_answer, then);
        });
    }
}

void Historian::await_every_shard(const request::Any& request, const Client::OnAnswer& on_answer) {
    const auto is_done = std::make_shared<bool>(false);
    ask_every_shard(request, on_answer, [is_done] { *is_done = true; });
    if (!cluster_.run_until([&] { return *is_done; })) cluster_.world().fail("a shard never answered the historian");
}

void Historian::expect_done(const answer::Any& answer) {
    if (!std::holds_alternative<answer::Done>(answer)) cluster_.world().fail("a shard refused the historian");
}

}  // namespace tandem::sim
