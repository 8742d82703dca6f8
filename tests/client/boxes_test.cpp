// When a client changes boxes. The boxes are scripted sockets and the clock is stepped by hand.
#include "client/boxes.hpp"

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "support/eventually.hpp"

namespace tandem::client {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

constexpr Duration usual = ClientOptions{}.silence;
constexpr Duration step = 10ms;

// Takes connections, and says nothing unless it is told to.
class ScriptedBox {
public:
    [[nodiscard]] std::string endpoint() const {
        return "http://127.0.0.1:" + std::to_string(acceptor_.local_endpoint().port());
    }
    void answer(ByteView name = {}) {
        socket_ = acceptor_.accept();
        say(to_client::Welcome{name});
    }
    bool is_called(std::chrono::milliseconds within = 1s) {
        pollfd state{.fd = acceptor_.native_handle(), .events = POLLIN};
        return ::poll(&state, 1, static_cast<int>(within.count())) == 1;
    }
    void stop_listening() { acceptor_.close(); }
    template <class Frame>
    void await() {
        Buffer read;
        for (bool is_found = false; !is_found;) {
            constexpr std::size_t room = 4096;
            read.grow(socket_.read_some(asio::buffer(read.reserve(room), room)));
            ByteView rest = read.view().substr(client_preamble.size());
            for (NextBatch batch; !(batch = next_batch(rest, room)).frames.empty();
                 rest.remove_prefix(batch.bytes_taken())) {
                wire::for_each_frame<from_client::Any>(
                    batch.frames, wire::Overloaded{[&](const Frame&) { is_found = true; }, [](const auto&) {}});
            }
        }
    }
    bool is_closed() {
        pollfd state{.fd = socket_.native_handle(), .events = POLLRDHUP};
        return ::poll(&state, 1, 0) == 1;
    }
    template <class Frame>
    void say(const Frame& frame) {
        Buffer frames;
        Buffer batch;
        wire::put_frame<to_client::Any>(frames, frame);
        put_batch(batch, frames.view());
        asio::write(socket_, asio::buffer(batch.view()));
    }

private:
    asio::io_context io_;
    asio::ip::tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
    asio::ip::tcp::socket socket_{io_};
};

class TwoBoxes : public testing::Test {
protected:
    void SetUp() override {
        turn();
        first.answer("first");
        ASSERT_TRUE(until([&] { return boxes.is_in_touch(); }));
        turn();  // Opens the standby.
    }

    void turn() {
        if (Connection* const connection = boxes.current()) connection->receive(now, [](const auto&) {});
        boxes.tend(now, is_awaited);
    }
    // The clock stands still meanwhile.
    bool until(const std::function<bool()>& condition) {
        return support::eventually([&] {
            turn();
            return condition();
        });
    }
    void pass(Duration time) {
        for (const Instant end = now + time; now < end; turn()) now += step;
    }
    void hear_first() {
        first.say(to_client::Heartbeat{});
        ASSERT_TRUE(until([&] { return boxes.current()->silence() == Duration{}; }));
    }
    Duration time_to_suspicion() {
        const Instant began = now;
        while (boxes.is_in_touch()) pass(step);
        return now - began;
    }

    ScriptedBox first;
    ScriptedBox second;
    Boxes boxes{{{first.endpoint(), second.endpoint()}}, {.first_endpoint = 0}, "p"};
    Instant now = Instant{} + 1h;
    bool is_awaited = true;
};

TEST_F(TwoBoxes, ASilentBoxIsLeftAsSoonAsAnotherAnswers) {
    ASSERT_EQ(time_to_suspicion(), usual + step);  // The round trip is added, and rounds up to a step.
    second.answer();
    ASSERT_TRUE(until([&] { return boxes.moves() == 1; }));
    EXPECT_EQ(boxes.endpoint(), 1);
}

TEST_F(TwoBoxes, TheStandbyIsOpenBeforehandAndMustAnswerItsPing) {
    second.answer();
    first.stop_listening();
    second.stop_listening();
    pass(usual + step);
    second.await<from_client::Ping>();
    first.await<from_client::Ping>();
    ASSERT_EQ(boxes.moves(), 0);
    second.say(to_client::Heartbeat{});
    ASSERT_TRUE(until([&] { return boxes.moves() == 1; }));
    EXPECT_EQ(boxes.endpoint(), 1);
}

TEST_F(TwoBoxes, ABoxThatAnswersIsLeftOnceAnotherTellsOfARecovery) {
    second.answer();
    second.say(to_client::History{7});
    ASSERT_TRUE(until([&] {
        now += step;
        if (boxes.moves() == 0) first.say(to_client::Heartbeat{});
        return boxes.moves() == 1;
    }));
    second.say(to_client::Heartbeat{});
    ASSERT_TRUE(until([&] { return boxes.is_in_touch(); }));
    EXPECT_EQ(boxes.endpoint(), 1);
}

TEST_F(TwoBoxes, ANeedlessMoveTeachesPatience) {
    pass(80ms);
    second.answer();
    ASSERT_TRUE(until([&] { return boxes.moves() == 1; }));
    first.say(to_client::Heartbeat{});
    ASSERT_TRUE(until([&] { return first.is_closed(); }));
    EXPECT_EQ(time_to_suspicion(), 120ms + step);
}

TEST_F(TwoBoxes, NeitherIdleTimeNorTheClientsOwnStallIsHeldAgainstABox) {
    is_awaited = false;
    pass(idle_client_heartbeat_interval);
    is_awaited = true;
    EXPECT_EQ(time_to_suspicion(), usual + step);
    hear_first();
    now += 10s;
    turn();
    EXPECT_TRUE(boxes.is_in_touch());
}

TEST_F(TwoBoxes, WhenAllAreSilentTheConnectionIsKept) {
    const Connection* const connection = boxes.current();
    pass(2s);
    ASSERT_EQ(boxes.moves(), 0);
    hear_first();
    EXPECT_TRUE(boxes.is_in_touch());
    EXPECT_EQ(boxes.current(), connection);
}

TEST_F(TwoBoxes, ABoxThatIsSlowToWelcomeStillWins) {
    pass(1s);
    second.answer();
    ASSERT_TRUE(until([&] { return boxes.moves() == 1; }));
    EXPECT_EQ(boxes.endpoint(), 1);
}

TEST_F(TwoBoxes, PatienceFollowsTheSilencesThatWereSurvivedAndThenReturns) {
    pass(400ms);
    hear_first();
    EXPECT_EQ(time_to_suspicion(), 600ms + step);
    hear_first();
    for (const Instant end = now + 5 * Patience::half_life; now < end; hear_first()) pass(40ms);
    EXPECT_EQ(time_to_suspicion(), usual + step);
}

TEST_F(TwoBoxes, ABoxThatTheStandbyMissesGetsOnlyTheUsualPatience) {
    second.answer("second");
    for (const Instant end = now + 400ms; now < end; hear_first()) pass(2 * step);  // It takes in the Welcome.
    pass(400ms);
    hear_first();
    second.say(to_client::Outlook{.missed = {"first"}});
    for (int look = 0; look < 5; ++look, hear_first()) pass(2 * step);
    ASSERT_EQ(boxes.moves(), 0) << "it still speaks";
    EXPECT_EQ(time_to_suspicion(), usual + step);
}

TEST_F(TwoBoxes, ABoxThatIsRobbedOfItsCoresIsLeftOnlyForOneWithRoom) {
    second.answer("second");
    first.say(to_client::Outlook{.is_robbed = true});
    for (int look = 0; look < 5; ++look, hear_first()) pass(2 * step);
    ASSERT_EQ(boxes.moves(), 0);
    second.say(to_client::Outlook{.has_room = true});
    ASSERT_TRUE(until([&] {
        now += step;
        if (boxes.moves() == 0) first.say(to_client::Heartbeat{});
        return boxes.moves() == 1;
    }));
    EXPECT_EQ(boxes.endpoint(), 1);
    EXPECT_TRUE(boxes.is_in_touch());
}

TEST(ManyBoxes, AStandbyInTheSameZoneIsReplacedOnceAnotherHasAnswered) {
    std::array<ScriptedBox, 3> all;
    Boxes boxes({{all[0].endpoint(), all[1].endpoint(), all[2].endpoint()}}, {.first_endpoint = 0}, "p");
    std::vector<ScriptedBox*> answered;
    Instant now = Instant{} + 1h;
    ASSERT_TRUE(support::eventually([&] {
        now += 100ms;
        if (Connection* const connection = boxes.current()) connection->receive(now, [](const auto&) {});
        boxes.tend(now, false);
        for (ScriptedBox& box : all) {
            if (std::ranges::count(answered, &box) != 0 || !box.is_called(0ms)) continue;
            box.answer();
            box.say(to_client::Outlook{.zone = answered.size() < 2 ? "east" : "west"});
            answered.push_back(&box);
        }
        if (!answered.empty()) all[0].say(to_client::Heartbeat{});
        return answered.size() == 3 && answered[1]->is_closed();
    }));
    EXPECT_FALSE(answered[2]->is_closed());
    EXPECT_EQ(boxes.moves(), 0);
}

TEST(ManyBoxes, TheOneThatAnswersIsFoundAmongEightSilentOnesInThreeRounds) {
    for (int trial = 0; trial < 10; ++trial) {
        std::array<ScriptedBox, 9> all;
        Access access;
        for (const ScriptedBox& box : all) access.endpoints.push_back(box.endpoint());
        Boxes boxes(access, {.first_endpoint = 0}, "p");
        Instant now = Instant{} + 1h;
        for (const Instant end = now + 3 * usual; now < end; now += step) boxes.tend(now, true);
        ASSERT_TRUE(all.back().is_called());
    }
}

TEST(Patience, NoSilenceTeachesItToWaitBeyondThePromise) {
    Patience patience(usual);
    patience.note_silence(1min, Instant{});
    EXPECT_EQ(patience.at(Instant{}), 2s);
}

TEST(Connection, PartOfATlsRecordIsASignOfLife) {
    asio::io_context io;
    asio::ip::tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
    const Target target{.host = "127.0.0.1",
                        .port = std::to_string(acceptor.local_endpoint().port()),
                        .tls = {SSL_CTX_new(TLS_client_method()), SSL_CTX_free}};
    Instant now;
    Connection connection(target, {}, usual, now);
    asio::ip::tcp::socket box = acceptor.accept();
    connection.send();
    const auto listen = [&] { return connection.receive(now, [](const auto&) {}); };
    for (; now < Instant{} + 100ms; now += step) listen();
    ASSERT_GT(connection.silence(), Duration{});

    constexpr std::string_view start_of_long_record("\x16\x03\x03\x30\x00\x02", 6);
    asio::write(box, asio::buffer(start_of_long_record));
    EXPECT_TRUE(support::eventually([&] { return !listen() && connection.silence() == Duration{}; }));
    EXPECT_EQ(connection.failure(), "");
}

}  // namespace
}  // namespace tandem::client
