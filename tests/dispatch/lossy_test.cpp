// Inputs and readers against a model of one shard, over a link that loses frames, with failovers and overload.
#include <gmock/gmock.h>

#include <random>
#include <set>

#include "rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Input n emits record n.
class ModelShard {
public:
    void take(const SentRequest& sent) {
        if (sent.is<request::Input>()) take_input(sent.id, sent.as<request::Input>().seq);
        if (sent.is<request::Subscribe>()) subscribe(sent.id, sent.as<request::Subscribe>().after.value_or(applied));
        if (sent.is<request::Unsubscribe>()) subscriptions.erase(sent.as<request::Unsubscribe>().subscription);
        if (sent.is<request::Renew>()) {
            answer::Renewed renewed;
            for (const RequestId id : subscriptions) renewed.subscriptions.push_back({id, applied});
            answers.push_back(Rig::answer_frame(sent.id, renewed));
        }
    }

    std::uint64_t applied = 0;
    std::set<RequestId> subscriptions;
    std::deque<std::string> answers;

private:
    void take_input(RequestId id, std::uint64_t seq) {
        if (seq <= applied) return answers.push_back(Rig::answer_frame(id, answer::Duplicate{}));
        if (seq > applied + 1) return answers.push_back(Rig::answer_frame(id, answer::Gap{applied + 1}));
        ++applied;
        answers.push_back(Rig::answer_frame(id, answer::Saved{}));
        for (const RequestId subscription : subscriptions) {
            answers.push_back(Rig::answer_frame(subscription, answer::Records{seq, records_between(seq, seq)}));
        }
    }

    void subscribe(RequestId id, RecordNumber after) {
        const RecordNumber last = std::min(applied, after + 8);
        if (last == applied) subscriptions.insert(id);
        const std::string backlog = records_between(after + 1, last);
        answers.push_back(Rig::answer_frame(id, answer::Subscribed{after, backlog, last < applied}));
    }
};

class LossyRun {
public:
    static constexpr std::uint64_t inputs = 200;

    explicit LossyRun(unsigned seed) : random_(seed) {
        for (Reader& reader : readers) rig.dispatcher.feeds().add(reader, "meter/1", 0);
        for (std::uint64_t seq = 1; seq <= inputs; ++seq) {
            EXPECT_TRUE(rig.dispatcher.calls().send_input({"meter/1", producer_id("p"), seq, {}}, outcomes, seq));
            step();
        }
        faulty_ = false;
        for (int left = 1200; left > 0; --left) step();
    }

    std::array<Reader, 3> readers;
    Rig rig;
    ModelShard shard;
    std::shared_ptr<Outcomes> outcomes = std::make_shared<Outcomes>();

private:
    bool chance(unsigned percent) { return faulty_ && random_() % 100 < percent; }

    void step() {
        for (const SentRequest& sent : rig.sent()) {
            if (chance(5)) {
                shard.answers.push_back(Rig::frame_of(to_gateway::Busy{sent.id}));
            } else if (!chance(2)) {
                shard.take(sent);
            }
        }
        for (; !shard.answers.empty() && !chance(10); shard.answers.pop_front()) {
            if (!chance(2)) rig.dispatcher.deliver(shard.answers.front());
        }
        if (chance(3)) rig.fail_over();
        for (Reader& reader : readers) {
            reader.full = chance(20);
            if (!reader.full) rig.dispatcher.feeds().resume(reader);
        }
        rig.pass(10ms);
    }

    std::mt19937 random_;
    bool faulty_ = true;
};

TEST(LossyLink, EveryInputIsSavedAndEveryReaderSeesEachRecordOnce) {
    std::vector<std::string> all_saved;
    std::vector<std::string> all_records{"after 0"};
    for (std::uint64_t number = 1; number <= LossyRun::inputs; ++number) {
        all_saved.push_back(std::to_string(number) + " saved");
        all_records.push_back(std::to_string(number));
    }
    std::ranges::sort(all_saved);
    for (unsigned seed = 0; seed < 100; ++seed) {
        SCOPED_TRACE("seed " + std::to_string(seed));
        LossyRun run(seed);
        std::ranges::sort(run.outcomes->seen);
        ASSERT_EQ(run.outcomes->seen, all_saved);
        for (const Reader& reader : run.readers) ASSERT_EQ(reader.seen, all_records);
        ASSERT_EQ(run.shard.subscriptions.size(), 1);
    }
}

}  // namespace
}  // namespace tandem
