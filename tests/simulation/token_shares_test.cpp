// Floods under tokens with priorities and rates.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

// Keeps inputs open through several clients on the boxes given.
class Crowd {
public:
    Crowd(Story& story, const InputTerms& terms, std::initializer_list<BoxId> boxes) : world_(story.cluster.world()) {
        for (const BoxId box : boxes) {
            Client& client = story.client_at(box);
            client.set_terms(terms);
            for (int process = 0; process < 60; ++process)
                send(client, fmt::format("cell/{}-{}", client.name(), process));
        }
    }
    void end() { goes_on_ = false; }
    std::size_t take_count() { return std::exchange(count_, 0); }

private:
    void send(Client& client, const std::string& process) {
        Start start{.ballast = std::string(950, ' ')};
        for (char& letter : start.ballast) letter = static_cast<char>(world_.random().below(128));
        client.send(process, encode_message(start), [this, &client, process](const answer::Any& /*saved*/) {
            ++count_;
            if (goes_on_) send(client, process);
        });
    }

    World& world_;
    std::size_t count_ = 0;
    bool goes_on_ = true;
};

class TokenShares : public testing::Test {
protected:
    // A shard runs about a thousand inputs a second.
    static Options one_shard() {
        Options options = with_boxes(5);
        options.shards = 1;
        options.node_costs = {.cores = 2, .per_kilobyte = 1ms};
        options.entries_per_snapshot = 100'000;
        return options;
    }
    ~TokenShares() override {
        for (Crowd& crowd : crowds) crowd.end();
        story.promise_no_pause();
        story.finish();
    }
    Crowd& add(const InputTerms& terms, std::initializer_list<BoxId> boxes) {
        return crowds.emplace_back(story, terms, boxes);
    }
    void settle_and_count_for(Duration length) {
        story.cluster.run_for(3s);
        for (Crowd& crowd : crowds) crowd.take_count();
        story.cluster.run_for(length);
    }

    Story story{one_shard(), {.cells = 1, .steps = 0}};
    std::deque<Crowd> crowds;
};

TEST_F(TokenShares, AFloodOfLowPriorityHasTheRoomThatIsLeftAndNeverNone) {
    Crowd& low = add({.kind = RequestKind::low_input}, {0, 1, 2, 3});
    settle_and_count_for(1s);
    EXPECT_GT(low.take_count(), 400);

    Crowd& normal = add({}, {0, 4});
    settle_and_count_for(1s);
    EXPECT_GT(normal.take_count(), 750);
    EXPECT_THAT(low.take_count(), testing::AllOf(testing::Gt(0), testing::Lt(100)));
}

TEST_F(TokenShares, AFloodOfHighPriorityGoesAheadOfAnOrdinaryOne) {
    Crowd& normal = add({}, {0, 1, 2, 3});
    Crowd& high = add({.kind = RequestKind::high_input}, {0, 4});
    settle_and_count_for(1s);
    EXPECT_GT(high.take_count(), 700);
    EXPECT_GT(normal.take_count(), 0);
}

TEST_F(TokenShares, ARateHoldsThroughOneBoxAndThroughManyTogether) {
    Crowd& through_one = add({.rate = 100, .token = 1}, {0});
    Crowd& through_many = add({.rate = 100, .token = 2}, {0, 1, 2, 3, 4});
    Crowd& trickle = add({.rate = 2, .token = 3}, {1, 2, 3});
    settle_and_count_for(10s);
    EXPECT_NEAR(through_one.take_count(), 1000, 50);
    EXPECT_NEAR(through_many.take_count(), 1000, 100);
    EXPECT_NEAR(trickle.take_count(), 20, 5);
}

TEST_F(TokenShares, ARateHoldsThoughABalancerSendsEachBurstThroughAnotherBox) {
    std::size_t taken = 0;
    struct Unheeding : Caller {
        void on_answer(std::uint64_t /*tag*/, const answer::Any& /*answer*/) override {}
        void on_failure(std::uint64_t /*tag*/, Failure /*failure*/) override {}
    };
    const auto caller = std::make_shared<Unheeding>();
    caller->set_terms({.rate = 50, .token = 1});
    for (std::uint64_t burst = 0; burst < 60; ++burst, story.cluster.run_for(500ms)) {
        GatewayThread& gateway = story.cluster.host(burst % 5)->lane(0).gateway();
        gateway.post_soon([&, burst] {
            const std::string message(encode_message(Start{}));
            for (int input = 0; input < 50; ++input) {
                const std::string process = fmt::format("cell/{}-{}", burst, input);
                taken +=
                    gateway.dispatcher().calls().send_input({process, producer_id("p"), 1, message}, caller, 0) ? 1 : 0;
            }
        });
    }
    EXPECT_NEAR(taken, 30 * 50, 150);
}

}  // namespace
}  // namespace tandem::sim
