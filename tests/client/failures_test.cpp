// Which call throws which failure, and what a reader gets after its callback threw. The box is a fake.
#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <tandem/client.hpp>
#include <thread>

#include "client/fails_with.hpp"
#include "protocol/client_frames.hpp"
#include "protocol/notice.hpp"
#include "support/eventually.hpp"

namespace tandem {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using Kind = ClientError::Kind;
using testing::ElementsAre;
using testing::Pair;
using to_client::Fault;

struct Note {
    std::int64_t value = 0;
};
TANDEM_FIELDS(Note, value)

// Serves one connection, and answers each batch with one batch. A process's name says what its inputs are answered.
// Every output and consumer has three records, and a reset before them.
class FakeBox {
public:
    [[nodiscard]] Access access() const { return {{"http://127.0.0.1:" + std::to_string(port_)}}; }
    [[nodiscard]] int acknowledgements() const { return acknowledgements_; }

private:
    void serve() {
        asio::ip::tcp::socket socket = acceptor_.accept();
        boost::system::error_code error;
        std::string preamble(client_preamble);
        asio::read(socket, asio::buffer(preamble), error);
        for (Buffer read; !error;) {
            constexpr std::size_t room = 4096;
            const NextBatch batch = next_batch(read.view(), max_client_batch_bytes);
            if (batch.frames.empty()) {
                read.grow(socket.read_some(asio::buffer(read.reserve(room), room), error));
                continue;
            }
            wire::for_each_frame<from_client::Any>(batch.frames, [this](const auto& frame) { this->on(frame); });
            read.consume(batch.bytes_taken());
            say(to_client::Heartbeat{});
            Buffer answer;
            put_batch(answer, frames_.view());
            frames_.clear();
            asio::write(socket, asio::buffer(answer.view()), error);
        }
    }

    void say(const auto& frame) { wire::put_frame<to_client::Any>(frames_, frame); }

    void on(const auto& /*other*/) {}
    void on(const from_client::Hello& /*hello*/) { say(to_client::Welcome{}); }
    void on(const from_client::Read& read) { say(to_client::Failed{read.id, Fault::not_found, {}}); }
    void on(const from_client::Input& input) {
        if (input.to.starts_with("bad/")) return say(to_client::Failed{input.id, Fault::declined, "no"});
        if (input.to == "revoked/1") return say(to_client::Goodbye{Fault::unauthorized, "revoked"});
        if (input.to == "parked/1") return say(to_client::Saved{input.id, false, seal(Notice{Notice::Kind::parked})});
        if (input.to == "forgotten/1") return say(to_client::Saved{input.id, true, forgotten_notice()});
        if (input.to != "deferring/1") return say(to_client::Saved{input.id});
        if (input.seq == 1) deferred_ = input.id;
        if (input.seq == 2) say(to_client::Failed{input.id, Fault::declined, "no"});
        if (input.seq != 3) return;
        say(to_client::Saved{input.id});
        say(to_client::Saved{deferred_});
    }
    void on(const from_client::SubscribeInEra& frame) {
        const CallId id = frame.subscribe.id;
        const std::uint64_t after = frame.subscribe.after.value_or(0);
        say(to_client::Subscribed{id, after});
        if (after == 0 && frame.era == 0) say(to_client::Reset{id, 0});
        say(to_client::NewEra{id, 1});
        for (std::uint64_t number = after + 1; number <= 3; ++number) say(to_client::Record{id, number, {}});
    }
    void on(const from_client::Consume& consume) {
        const std::string after(consume.after.empty() ? "0" : consume.after);
        say(to_client::Consuming{consume.id, after, consume.after.empty()});
        for (std::uint64_t number = std::stoull(after) + 1; number <= 3; ++number) {
            say(to_client::Consumed{consume.id, "p/1", number, {}, std::to_string(number)});
        }
        if (consume.consumer != "recovered") return;
        say(to_client::Consuming{consume.id, "3", /*is_reset=*/true});
    }
    void on(const from_client::Acknowledge& ack) {
        if (ack.through == "bad") return say(to_client::Failed{ack.id, Fault::refused, "not an id"});
        ++acknowledgements_;
        say(to_client::Done{ack.id});
    }

    asio::io_context io_;
    asio::ip::tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
    std::uint16_t port_ = acceptor_.local_endpoint().port();
    Buffer frames_;
    CallId deferred_ = 0;
    std::atomic<int> acknowledgements_ = 0;
    std::jthread thread_{[this] { serve(); }};
};

class ClientFailures : public testing::Test {
protected:
    // Fails at the first try of each of the first two records.
    void store(std::uint64_t number, bool reset) {
        if (number <= 2 && std::exchange(failed, number) != number) throw std::range_error("the database is away");
        stored.emplace_back(number, reset);
    }

    void expect_each_record_stored() {
        int thrown = 0;
        EXPECT_TRUE(support::eventually([&] {
            try {
                client.poll();
            } catch (const std::range_error&) {
                ++thrown;
            }
            return !stored.empty() && stored.back().first == 3;
        }));
        EXPECT_THAT(stored, ElementsAre(Pair(1, true), Pair(2, false), Pair(3, false)));
        EXPECT_EQ(thrown, 2);
    }

    FakeBox box;
    Client client{box.access(), {.silence = 1min}};
    std::uint64_t failed = 0;
    std::vector<std::pair<std::uint64_t, bool>> stored;
};

TEST_F(ClientFailures, AConsumerGetsARecordAgainIfItsCallbackThrew) {
    client.consume("all", {}, [&](const ConsumedRecord& record) { store(record.number, record.reset); });
    expect_each_record_stored();
}

TEST_F(ClientFailures, AConsumerGetsItAgainThoughARecoveryHasReopenedItsStream) {
    client.consume("recovered", {}, [&](const ConsumedRecord& record) { store(record.number, record.reset); });
    expect_each_record_stored();
}

TEST_F(ClientFailures, AReaderGetsARecordAgainIfItsCallbackThrew) {
    client.follow("p/1", 0, [&](const Record& record) { store(record.number, record.reset); });
    expect_each_record_stored();
}

TEST_F(ClientFailures, EveryRefusalIsThrown) {
    for (const char* process : {"bad/1", "bad/2", "bad/3"}) client.send(process, Note{});
    for (const char* process : {"bad/1", "bad/2", "bad/3"}) {
        EXPECT_THAT([&] { client.flush(); }, fails_with(Kind::refused, process));
    }
    client.flush();
}

TEST_F(ClientFailures, ACallThatHasBegunDoesNotThrowTheFailureOfAnother) {
    client.send("bad/1", Note{});
    EXPECT_NO_THROW(client.call("p/1", Note{}));
    EXPECT_THAT([&] { client.call("p/1", Note{}); }, fails_with(Kind::refused, "this call did nothing"));
    EXPECT_EQ(client.pending(), 0);

    client.send("bad/2", Note{});
    EXPECT_NO_THROW(client.read<Note>("p/1"));
    EXPECT_THAT([&] { client.poll(); }, fails_with(Kind::refused, "bad/2"));
}

TEST_F(ClientFailures, InputsBehindAThrownRefusalGetTheirOutcomes) {
    for (int count = 0; count < 3; ++count) client.send("deferring/1", Note{});
    EXPECT_THAT([&] { client.flush(); }, fails_with(Kind::refused, "deferring/1"));
    EXPECT_EQ(client.pending(), 0);
}

TEST_F(ClientFailures, ARefusedAcknowledgementDoesNotTakeTheNextWithIt) {
    client.ack("all", "bad");
    client.ack("all", "3");
    EXPECT_THAT([&] { client.flush(); }, fails_with(Kind::refused, "not an id"));
    client.flush();
    EXPECT_EQ(box.acknowledgements(), 1);
}

TEST_F(ClientFailures, AnAskWhoseReplyIsOutOfReachIsUnknown) {
    EXPECT_THAT([&] { client.ask<Note>("parked/1", Note{}); }, fails_with(Kind::unknown, "is parked"));
    EXPECT_THAT([&] { client.ask<Note>("forgotten/1", Note{}); }, fails_with(Kind::unknown, "no longer kept"));
    EXPECT_NO_THROW(client.call("forgotten/1", Note{}));
}

TEST_F(ClientFailures, AnInputThatWasSentIsUnknownOnceTheTokenIsRevoked) {
    EXPECT_THAT([&] { client.call("revoked/1", Note{}); }, fails_with(Kind::unknown, "revoked"));
}

}  // namespace
}  // namespace tandem
