// What the poster makes of a service's answer, in each form and encoding that HTTP allows, cut at every byte.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "gateway/outside/poster.hpp"
#include "services/http_service.hpp"

namespace tandem::support {
namespace {

using namespace std::literals;

constexpr std::string_view receipt = R"({"cents":100})";

// The receipt, by the header that names its encoding.
std::map<std::string, std::string> encodings() {
    return {{"", std::string(receipt)},
            {"Content-Encoding: identity\r\n", std::string(receipt)},
            {"Content-Encoding: gzip\r\n",
             "\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\x03\xab\x56\x4a\x4e\xcd\x2b\x29\x56"s
             "\xb2\x32\x34\x30\xa8\x05\x00\x19\xb5\x7b\x05\x0d\x00\x00\x00"s},
            {"content-encoding: deflate\r\n",
             "\x78\x9c\xab\x56\x4a\x4e\xcd\x2b\x29\x56\xb2\x32\x34\x30\xa8\x05\x00\x1e"s
             "\xd9\x04\x25"s},
            {"Content-Encoding: br\r\n", "\x0b\x06\x80\x7b\x22\x63\x65\x6e\x74\x73\x22\x3a\x31\x30\x30\x7d\x03"s},
            {"Content-Encoding: zstd\r\n",
             "\x28\xb5\x2f\xfd\x20\x0d\x69\x00\x00\x7b\x22\x63\x65\x6e\x74\x73\x22\x3a"s
             "\x31\x30\x30\x7d"s}};
}

std::vector<std::string> forms_of(const std::string& encoding, const std::string& body) {
    const std::string head = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n" + encoding;
    const std::string counted = fmt::format("{}Content-Length: {}\r\n\r\n{}", head, body.size(), body);
    const std::string chunks = fmt::format("{}Transfer-Encoding: chunked\r\n\r\n5;a=b\r\n{}\r\n{:x}\r\n{}\r\n0\r\n",
                                           head, body.substr(0, 5), body.size() - 5, body.substr(5));
    return {counted,
            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n" + counted,
            chunks + "\r\n",
            chunks + "Digest: none\r\n\r\n",
            fmt::format("{}Connection: close\r\n\r\n{}", head, body),
            fmt::format("HTTP/1.0 200 OK\nContent-Type: application/json\n{}\n{}", encoding, body)};
}

class ServiceAnswers : public testing::Test {
protected:
    // The request's body is the answer that it gets.
    gateway::PostResult attempt(const std::string& key, const std::string& answer) {
        result_ = {};
        std::future<gateway::PostResult> result = result_.get_future();
        poster_.post({1, place_, service_.url(), "Idempotency-Key: " + key, answer, Instant::max(), 20s});
        return result.get();
    }

private:
    HttpService service_{[](const ServiceRequest& request) { return ServiceResponse{.bytes = request.body}; }};
    std::shared_ptr<const ServicePlace> place_ = std::make_shared<const ServicePlace>();
    std::promise<gateway::PostResult> result_;
    gateway::Poster poster_{[this](std::vector<gateway::PostResult> results) {
        std::exchange(result_, {}).set_value(std::move(results.front()));
    }};
};

TEST_F(ServiceAnswers, CountOnlyIfTheWholeReplyHasComeAndAreThenReadAtTheNextAttempt) {
    int calls = 0;
    for (const auto& [encoding, body] : encodings()) {
        for (const std::string& whole : forms_of(encoding, body)) {
            for (std::size_t size = 0; size < whole.size(); ++size) {
                const std::string key = std::to_string(++calls);
                const gateway::PostResult cut = attempt(key, whole.substr(0, size));
                ASSERT_TRUE(cut.status == 0 || (cut.status == 200 && cut.text == receipt))
                    << fmt::format("{:?} gave {} {:?}", whole.substr(0, size), cut.status, cut.text);
                const gateway::PostResult again = attempt(key, whole);
                ASSERT_EQ(again.text, receipt) << fmt::format("after {} bytes of {:?}", size, whole);
                ASSERT_EQ(again.status, 200);
            }
        }
    }
}

TEST_F(ServiceAnswers, ThatAreWholeAndEmptyCountAtOnce) {
    for (const std::string end :
         {"200 OK\r\n\r\n", "204 No Content\r\nContent-Type: application/json\r\n\r\n",
          "200 OK\r\nContent-Type: application/json\r\nContent-Length: 0\r\n\r\n",
          "200 OK\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"})
        EXPECT_EQ(attempt("key", "HTTP/1.1 " + end).status / 100, 2) << end;
}

TEST_F(ServiceAnswers, ThatAreCompressedAreDecodedThoughAnEarlierOneCouldNotBe) {
    const std::string gzip = "Content-Encoding: gzip\r\n";
    const std::string sound = forms_of(gzip, encodings().at(gzip)).front();
    for (const int status : {503, 200}) {
        attempt("key", fmt::format("HTTP/1.1 {} X\r\n{}Content-Length: 9\r\n\r\ntry again", status, gzip));
        gateway::PostResult result = attempt("key", sound);
        if (result.status == 0) result = attempt("key", sound);
        EXPECT_EQ(result.text, receipt) << status;
    }
}

TEST_F(ServiceAnswers, ThatOnlySeemDamagedCountWhenTheServiceRepeatsThem) {
    for (const auto& [header, body] : {std::pair("Content-Type: application/json", ""),
                                       {"Content-Type: application/json", "{"},
                                       {"Content-Encoding: UTF-8", "{}"},
                                       {"Content-Encoding: gzip", R"({"cents":100})"}}) {
        const std::string answer = fmt::format("HTTP/1.1 200 OK\r\n{}\r\n\r\n{}", header, body);
        EXPECT_EQ(attempt("key", answer).status, 0) << answer;
        const gateway::PostResult repeat = attempt("key", answer);
        EXPECT_EQ(repeat.status, 200) << answer;
        EXPECT_EQ(repeat.text, body);
    }
}

}  // namespace
}  // namespace tandem::support
