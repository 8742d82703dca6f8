#include <random>

#include "fixture.hpp"
#include "module/schema/schema.hpp"
#include "protocol/client_frames.hpp"
#include "speaker.hpp"
#include "support/settled.hpp"
#include "tally.hpp"

// Add, as a client that was built from another version has it.
namespace older {
struct Add {
    std::int32_t amount = 0;
};
TANDEM_FIELDS(Add, amount)
}  // namespace older

namespace tandem {
namespace {

using to_client::Fault;

template <class Message>
std::string description_of() {
    detail::Describer describer;
    describer.message<Message>();
    return encode_value(describer.module());
}

using Binary = GatewayTest;

TEST_F(Binary, MakesAConsumerOnlyForAClientThatIsStillThereToRepeatIt) {
    const from_client::PutConsumer put{1, "c", "tally/"};
    Speaker client(connect(), admin_token());
    client.say(put);
    EXPECT_EQ(client.next<to_client::Failed>().fault, Fault::busy);
    EXPECT_EQ(insist({"DELETE", "/v1/consumers/c"}).status, 404);
    client.say(put);  // It may have been sent before that deletion.
    EXPECT_EQ(client.next<to_client::Failed>().fault, Fault::busy);
    client.say(put);
    EXPECT_EQ(client.next<to_client::Done>().id, 1);
}

TEST_F(Binary, TellsOfABoxThatItMissesOnlyAClientThatKnowsTheFrame) {
    Speaker older(connect(), admin_token());
    Speaker newer(connect(), admin_token());
    newer.say(from_client::Unsubscribe{client_knows::more | client_knows::outlook});
    newer.next<to_client::Outlook>();
    cluster.freeze(2);
    EXPECT_TRUE(support::eventually([&] { return std::ranges::count(newer.next<to_client::Outlook>().missed, "b2"); }));
    cluster.thaw(2);
    older.say(from_client::History{});
    for (to_client::Any frame; !std::holds_alternative<to_client::History>(frame = older.next_of_any_kind());)
        ASSERT_FALSE(std::holds_alternative<to_client::Outlook>(frame));
}

TEST_F(Binary, ABlankIsStillKnownAfterManyOtherInputs) {
    support::wait_settled(cluster);
    const std::string blank = R"({"to":"tally/a","producer":"p","seq":2,"blank":true})";
    ASSERT_TRUE(add(1, "{}").ok());
    Speaker client(connect(), admin_token());
    client.say(from_client::Input{1, "tally/a", 2, ""});
    client.next<to_client::Saved>();
    std::string batch;
    for (std::uint64_t seq = 3; seq < 9000; ++seq) batch += line("a", seq) + "\n";
    ASSERT_TRUE(support::eventually([&] {
        return insist({"POST", "/v1/inputs", batch}).body.find("unknown") == std::string::npos;
    }));
    EXPECT_THAT(insist({"POST", "/v1/inputs", blank}).body, testing::Not(testing::HasSubstr("compared")));
}

TEST_F(Binary, RefusesADescriptionThatWouldTakeLongToSearch) {
    description::Module module{.types = {{.kind = description::Kind::structure, .name = "S"}}};
    for (std::uint32_t fingerprint = 1; fingerprint <= 20'000; ++fingerprint)
        module.messages.push_back({"M", fingerprint, 0});
    EXPECT_TRUE(support::eventually([&] {
        Speaker client(connect(), admin_token());
        client.say(from_client::Describe{encode_value(module)},
                   from_client::Hello{});  // A second Hello ends it anyway.
        return client.next<to_client::Goodbye>().detail.find("a list of more than") != ByteView::npos;
    }));
}

TEST_F(Binary, CarriesInputsRecordsAndReadsInOnePipeline) {
    support::wait_settled(cluster);
    Speaker client(connect(), admin_token());
    const std::string seven = encode_message(Add{7});
    client.say(from_client::Subscribe{9, "tally/a", 0}, from_client::Input{1, "tally/a", 1, seven},
               from_client::Input{2, "tally/a", 1, seven}, from_client::Input{3, "tally/a", 5, seven},
               from_client::Read{4, "tally/a"}, from_client::Read{5, "tally/none"});
    EXPECT_EQ(client.next<to_client::Welcome>().box, "b0");
    EXPECT_EQ(client.next<to_client::Saved>().reply, encode_message(Total{7}));
    EXPECT_TRUE(client.next<to_client::Saved>().duplicate);
    EXPECT_EQ(client.next<to_client::Gap>().expected, 2);
    EXPECT_EQ(client.next<to_client::Record>().message, encode_message(Total{7}));
    EXPECT_EQ(client.next<to_client::State>().state, encode_value(Add{7}));  // Tally has the same two fields.
    EXPECT_EQ(client.next<to_client::Failed>().fault, Fault::not_found);
    client.next<to_client::Describe>();
    client.next<to_client::Heartbeat>();
    client.say(from_client::History{0}, from_client::Subscribe{10, "tally/a", 100});
    EXPECT_EQ(client.next<to_client::Reset>().after, 1);
}

TEST_F(Binary, RefusesAReaderOfABadNameAndKeepsTheConnection) {
    EXPECT_TRUE(support::eventually([&] {
        try {
            Speaker client(connect(), admin_token());
            client.say(from_client::History{0}, from_client::SubscribeInEra{{7, "tally"}});
            return client.next<to_client::Failed>().id == 7;
        } catch (const std::runtime_error&) {
            return false;
        }
    }));
}

TEST_F(Binary, NoMoreLargeStatesAreSentWhileManyAreUnread) {
    const std::string body = fmt::format(R"({{"note":"{}"}})", std::string(1'000'000, 'x'));
    ASSERT_TRUE(support::eventually([&] { return add(1, body).ok(); }));
    std::deque<Speaker> deaf;
    EXPECT_TRUE(support::eventually([&] {
        std::string reads;
        for (CallId id = 0; id < 12; ++id) reads += frames_of(from_client::Read{id, "tally/a"});
        if (deaf.size() == 30) deaf.pop_front();
        deaf.emplace_back(connect(), admin_token()).socket().send(batch_of(reads));
        return get("/v1/processes/tally/a").body.find("too many large answers") != std::string::npos;
    }));
    deaf.clear();
    EXPECT_TRUE(support::eventually([&] { return get("/v1/processes/tally/a").ok(); }));
}

TEST_F(Binary, TurnsAwayAClientThatHasSeenALaterRecovery) {
    Speaker client(connect(), admin_token());
    client.say(from_client::History{0}, from_client::History{1});
    EXPECT_EQ(client.next<to_client::History>().history, 0);
    EXPECT_EQ(client.next<to_client::Goodbye>().fault, Fault::busy);
}

TEST_F(Binary, ValidatesInputsAndTranscodesThoseOfAnotherVersion) {
    Speaker client(connect(), admin_token());
    const std::string old = encode_message(older::Add{3});
    client.say(from_client::Input{1, "tally/a", 1, old},
               from_client::Input{2, "tally/a", 1, encode_message(Add{}) + "x"},
               from_client::Describe{description_of<older::Add>()}, from_client::Input{3, "tally/a", 1, old});
    EXPECT_EQ(client.next<to_client::Failed>().id, 1);
    EXPECT_EQ(client.next<to_client::Failed>().id, 2);
    EXPECT_EQ(client.next<to_client::Saved>().reply, encode_message(Total{3}));
}

TEST_F(Binary, RefusesAReusedNumberAndAllThatFollowsIt) {
    Speaker first_life(connect(), admin_token());
    first_life.say(from_client::Input{1, "tally/a", 1, encode_message(Add{10})});
    first_life.next<to_client::Saved>();

    Speaker second_life(connect(), admin_token());
    const std::string other = encode_message(Add{1000});
    second_life.say(from_client::Input{1, "tally/a", 1, other}, from_client::Input{2, "tally/a", 2, other});
    EXPECT_EQ(second_life.next<to_client::Failed>().fault, Fault::reused);
    EXPECT_EQ(second_life.next<to_client::Failed>().fault, Fault::reused);
    second_life.say(from_client::Input{2, "tally/a", 2, other});
    EXPECT_EQ(second_life.next<to_client::Failed>().fault, Fault::reused);
    EXPECT_EQ(cluster.state("tally/a").at("total"), 10);

    first_life.say(from_client::Received{"tally/a", 1}, from_client::Input{1, "tally/a", 1, encode_message(Add{10})});
    EXPECT_EQ(first_life.next<to_client::Saved>().reply, "");
}

TEST_F(Binary, ReleasesOnlyTheRepliesOfTheTokensOwnProducers) {
    const std::string add = encode_message(Add{10});
    Speaker owner(connect(), admin_token());
    owner.say(from_client::Input{1, "tally/a", 1, add});
    const std::string reply(owner.next<to_client::Saved>().reply);
    ASSERT_NE(reply, "");

    Speaker stranger(connect(), make_token("stranger", "send", ""));
    stranger.say(from_client::Received{"tally/a", 1}, from_client::Input{1, "tally/a", 2, add});
    stranger.next<to_client::Failed>();
    owner.say(from_client::Input{2, "tally/a", 1, add});
    EXPECT_EQ(owner.next<to_client::Saved>().reply, reply);
}

TEST_F(Binary, ChecksTheTokenBeforeItWaitsForALargeFirstBatch) {
    const auto first_batch = [](ByteView token) {
        const std::string large = encode_message(Add{1, std::string(900'000, 'x')});
        return std::string(client_preamble) +
               batch_of(frames_of(from_client::Hello{token, "p"}, from_client::Input{1, "tally/a", 1, large}));
    };
    Socket stranger = connect();
    stranger.send(first_batch("wrong").substr(0, 20'000));
    EXPECT_THAT(stranger.to_the_end(), testing::HasSubstr("the token is unknown"));

    const Socket client = connect();
    client.send(first_batch(admin_token()));
    EXPECT_TRUE(support::eventually([&] { return get("/v1/processes/tally/a?state=false").ok(); }));
}

TEST_F(Binary, TurnsAwayWrongTokensAndDamagedBatches) {
    EXPECT_EQ(Speaker(connect(), "wrong").next<to_client::Goodbye>().fault, Fault::unauthorized);

    Speaker careless(connect(), admin_token());
    std::string damaged = batch_of(frames_of(from_client::Read{1, "tally/a"}));
    damaged.back() = 'b';
    careless.socket().send(damaged);
    EXPECT_THAT(std::string(careless.next<to_client::Goodbye>().detail), testing::HasSubstr("checksum"));

    const std::string token = make_token("reader", "read", "");
    ASSERT_TRUE(support::eventually([&] { return get("/v1/map", {{"Authorization", "Bearer " + token}}).ok(); }));
    Speaker reader(connect(), token);
    reader.say(from_client::Input{1, "tally/a", 1, encode_message(Add{})});
    EXPECT_EQ(reader.next<to_client::Failed>().fault, Fault::unauthorized);
    ASSERT_TRUE(call("DELETE", "/v1/tokens/reader").ok());
    EXPECT_EQ(reader.next<to_client::Goodbye>().fault, Fault::unauthorized);
}

TEST_F(Binary, NoMutationOfEitherProtocolHarmsTheBox) {
    const std::string frames = frames_of(from_client::Describe{description_of<older::Add>()},
                                         from_client::Input{1, "tally/a", 1, encode_message(older::Add{})},
                                         from_client::Input{2, "tally/a", 2, encode_message(Add{1, "note"})},
                                         from_client::Subscribe{3, "tally/a", 0}, from_client::Unsubscribe{3},
                                         from_client::Read{4, "tally/a"});
    const std::string body = line("a%20", 1) + "\n";
    const std::string request = fmt::format("POST /v1/inputs?_=%41 HTTP/1.1\r\n{}Content-Length: {}\r\n\r\n{}",
                                            authorization(), body.size(), body);
    for (unsigned seed = 0; seed < 500; ++seed) {
        std::mt19937 random(seed);
        const auto mutated = [&](std::string bytes) {
            for (auto left = 1 + random() % 3; left > 0; --left)
                bytes[random() % bytes.size()] = static_cast<char>(random());
            return bytes;
        };
        Speaker binary(connect(), admin_token());
        binary.socket().send(batch_of(mutated(frames)));
        binary.socket().stop_sending();
        Socket http = connect();
        http.send(mutated(request));
        http.stop_sending();
        binary.socket().to_the_end();
        http.to_the_end();
    }
    EXPECT_EQ(add(1, "{}", "after").status, 200);
    EXPECT_EQ(cluster.status().at("parked"), 0);
}

}  // namespace
}  // namespace tandem
