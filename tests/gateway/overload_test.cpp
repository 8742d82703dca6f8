// What a gateway turns away with 429, so that its memory stays bounded.
#include <deque>

#include "fixture.hpp"
#include "gateway/limits.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using support::eventually;
using testing::HasSubstr;
using testing::StartsWith;

class Overload : public GatewayTest {
protected:
    [[nodiscard]] Socket begin_batch(std::size_t bytes) const {
        Socket socket = connect();
        socket.send(fmt::format("POST /v1/inputs HTTP/1.1\r\n{}Content-Length: {}\r\n\r\n", authorization(), bytes));
        return socket;
    }

    // Empty if the gateway keeps it waiting.
    [[nodiscard]] std::optional<rest::Response> add_once(const std::string& key, Duration timeout) const try {
        return cluster.call(gateway,
                            {"POST", "/v1/processes/tally/a/inputs/Add", R"({"amount":1})", {{"Idempotency-Key", key}}},
                            timeout);
    } catch (const rest::Unreachable&) {
        return std::nullopt;
    }
};

TEST_F(Overload, InputsBeyondAStoppedShardsShareAreNotTaken) {
    const std::string note =
        fmt::format(R"({{"to":"tally/a","type":"Add","body":{{"note":"{}"}},"producer":"p","seq":1}})"
                    "\n",
                    std::string(1'000'000, 'x'));
    constexpr std::size_t notes_in_a_batch = 16;
    cluster.freeze(2);  // Two boxes are a majority, so they go on serving, but too few to commit.

    std::deque<Socket> batches;
    std::string key;
    std::optional<rest::Response> response;
    ASSERT_TRUE(eventually([&] {
        const Socket& batch = batches.emplace_back(begin_batch(notes_in_a_batch * note.size()));
        for (std::size_t count = 0; count < notes_in_a_batch; ++count) batch.send(note);
        key = std::to_string(batches.size());
        response = add_once(key, 100ms);
        return response && response->status == 429;
    }));
    EXPECT_THAT(*response, IsProblem(429, "too many unanswered inputs"));
    EXPECT_EQ(response->headers.at("retry-after"), "1");
    EXPECT_GT(batches.size(), 4);  // A shard's share is 64 MiB.

    cluster.thaw(2);
    cluster.wait_healthy(support::patience);
    ASSERT_TRUE(eventually([&] {
        response = add_once(key, support::patience);
        return !response || response->status != 429;
    }));
    ASSERT_TRUE(response.has_value());
    EXPECT_EQ(response->json().at("status"), "saved");
}

TEST_F(Overload, OneOfTooManyArrivingBodiesIsRefusedAndTheRestCarryOn) {
    const std::string all_but_the_end(gateway::limits::batch_bytes * 15 / 16, ' ');
    std::deque<Socket> uploads;
    while (uploads.size() * all_but_the_end.size() <= gateway::limits::arriving_body_bytes) {
        uploads.emplace_back(begin_batch(all_but_the_end.size() + 1)).send(all_but_the_end);
    }
    auto refused = uploads.end();
    ASSERT_TRUE(eventually([&] {
        refused = std::ranges::find_if(uploads, &Socket::has_something_to_read);
        return refused != uploads.end();
    }));
    EXPECT_THAT(refused->through("}"),
                testing::AllOf(StartsWith("HTTP/1.1 429"), HasSubstr("too many large requests")));
    uploads.erase(refused);
    EXPECT_EQ(add(1, R"({"amount":1})").status, 200);

    // Both a request that ends and one that is abandoned give their bytes back.
    for (std::size_t count = uploads.size() / 2; count > 0; --count) uploads.pop_back();
    for (Socket& upload : uploads) {
        upload.send("\n");
        EXPECT_THAT(upload.through("\r\n\r\n"), StartsWith("HTTP/1.1 200"));
    }
    std::deque<Socket> again;
    while ((again.size() + 1) * all_but_the_end.size() < gateway::limits::arriving_body_bytes * 3 / 4) {
        again.emplace_back(begin_batch(all_but_the_end.size() + 1)).send(all_but_the_end);
    }
    EXPECT_TRUE(std::ranges::none_of(again, &Socket::has_something_to_read));
}

}  // namespace
}  // namespace tandem
