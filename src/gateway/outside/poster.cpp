#include "gateway/outside/poster.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <csignal>
#include <deque>
#include <optional>
#include <span>

#include "base/hash.hpp"
#include "base/os/priority.hpp"
#include "gateway/limits.hpp"
#include "gateway/outside/curl_library.hpp"
#include "gateway/outside/service_sockets.hpp"
#include "module/schema/json_reader.hpp"

namespace tandem::gateway {
namespace {

using std::chrono::milliseconds;

constexpr long connecting_ms = 5000;
constexpr long most_idle_connections = 4096;

constexpr std::size_t most_doubts = 100'000;

// What the answer's headers have said. libcurl reports success for some answers that end within those.
struct AnswerHead {
    bool is_whole = false;
    bool frames_body = false;  // Otherwise the body ends with the connection, and nothing shows that it was cut.
    bool announces_json = false;
};

struct Transfer {
    CURL* handle = nullptr;
    Post post;
    PostResult result;
    AnswerHead head;
    int sendings = 0;                 // libcurl sends a request again by itself if a kept connection breaks.
    std::vector<curl_slist> headers;  // They point into `post`, and so cost no allocation for each line.
};

int count_sending(void* transfer, char* /*address*/, char* /*own_address*/, int /*port*/, int /*own_port*/) {
    ++static_cast<Transfer*>(transfer)->sendings;
    return CURL_PREREQFUNC_OK;
}

std::size_t take_body(char* bytes, std::size_t /*one*/, std::size_t count, void* transfer) {
    PostResult& result = static_cast<Transfer*>(transfer)->result;
    result.is_too_large = result.text.size() + count > limits::message_bytes;
    if (result.is_too_large) return 0;
    result.text.append(bytes, count);
    return count;
}

std::size_t take_header(char* bytes, std::size_t /*one*/, std::size_t count, void* transfer) {
    AnswerHead& head = static_cast<Transfer*>(transfer)->head;
    const std::string_view line(bytes, count);
    if (line.starts_with("HTTP/")) head = {.frames_body = !line.starts_with("HTTP/1")};  // It may follow a 1xx.
    head.is_whole |= line == "\r\n" || line == "\n";
    head.frames_body |= boost::istarts_with(line, "Content-Length:") ||
                        (boost::istarts_with(line, "Transfer-Encoding:") && boost::icontains(line, "chunked"));
    head.announces_json |= boost::istarts_with(line, "Content-Encoding:") ||
                           (boost::istarts_with(line, "Content-Type:") && boost::icontains(line, "json"));
    return count;
}

// By its brackets and quotes alone, since the fields that the reply lacks may hold anything.
bool is_whole_object(std::string_view body) try {
    schema::JsonReader reader(body);
    if (reader.peek() != schema::JsonKind::object) return false;
    reader.pass_over();
    return reader.at_end();
} catch (const schema::JsonError&) {
    return false;
}

bool is_unfinished_object(std::string_view body) {
    const std::size_t first = body.find_first_not_of(" \n\r\t\xEF\xBB\xBF");
    return first == std::string_view::npos || (body[first] == '{' && !is_whole_object(body));
}

bool may_be_cut_short(const Transfer& transfer, long status) {
    const std::string& body = transfer.result.text;
    if (transfer.head.frames_body || status / 100 != 2 || status == 204 || status == 205) return false;
    if (body.empty()) return transfer.head.announces_json;
    return is_unfinished_object(body);
}

void list_headers(Transfer& transfer) {
    std::vector<curl_slist>& lines = transfer.headers;
    lines.clear();
    // libcurl only reads them. NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
    const auto add = [&](const char* line) { lines.push_back({const_cast<char*>(line), nullptr}); };
    add("Content-Type: application/json");
    add("Expect:");
    add(transfer.post.key_header.c_str());
    for (const std::string& line : transfer.post.place->headers) add(line.c_str());
    for (std::size_t place = 1; place < lines.size(); ++place) lines[place - 1].next = &lines[place];
}

}  // namespace

class Poster::Loop {
public:
    explicit Loop(Poster& poster) : poster_(poster) {
        if (multi_ == nullptr) throw std::bad_alloc();
        curl_.multi_setopt(multi_, CURLMOPT_SOCKETFUNCTION, &Loop::on_socket);
        curl_.multi_setopt(multi_, CURLMOPT_SOCKETDATA, this);
        curl_.multi_setopt(multi_, CURLMOPT_TIMERFUNCTION, &Loop::on_timer);
        curl_.multi_setopt(multi_, CURLMOPT_TIMERDATA, this);
        curl_.multi_setopt(multi_, CURLMOPT_MAXCONNECTS, most_idle_connections);
        watch(poster.posts_.fd(), EPOLLIN);
        watch(poster.stop_.fd(), EPOLLIN);
    }
    Loop(const Loop&) = delete;
    Loop& operator=(const Loop&) = delete;
    ~Loop() {
        for (const Transfer& transfer : transfers_) {
            curl_.multi_remove_handle(multi_, transfer.handle);
            curl_.easy_cleanup(transfer.handle);
        }
        curl_.multi_cleanup(multi_);
    }

    // False once it is to stop.
    bool turn() {
        std::array<epoll_event, 64> events{};
        const auto wait = std::chrono::ceil<milliseconds>(timer_.value_or(Instant::max()) - steady_now()).count();
        const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(),
                                       timer_ ? static_cast<int>(std::max<std::int64_t>(wait, 0)) : -1);
        for (const epoll_event& event : std::span(events.data(), static_cast<std::size_t>(std::max(count, 0)))) {
            if (event.data.fd == poster_.stop_.fd()) return false;
            if (event.data.fd == poster_.posts_.fd()) continue;
            act(event.data.fd, ((event.events & (EPOLLIN | EPOLLHUP | EPOLLERR)) != 0 ? CURL_CSELECT_IN : 0) |
                                   ((event.events & EPOLLOUT) != 0 ? CURL_CSELECT_OUT : 0));
        }
        pass_on_results();
        poster_.posts_.take(new_posts_);
        for (Post& post : new_posts_) begin(std::move(post));
        if (timer_ && *timer_ <= steady_now()) {
            timer_.reset();
            act(CURL_SOCKET_TIMEOUT, 0);
        }
        pass_on_results();
        return true;
    }

private:
    // About a call's latest answer.
    struct Doubt {
        std::optional<std::uint64_t> body;  // A hash of one that may have been cut short.
        bool is_undecodable = false;        // The next is taken as it comes, since its header may be a mistake.
        bool was_decoded_again = false;
    };

    static int on_socket(CURL* /*handle*/, curl_socket_t socket, int what, void* loop, void* /*unused*/) {
        Loop& self = *static_cast<Loop*>(loop);
        if (what == CURL_POLL_REMOVE) {
            ::epoll_ctl(self.epoll_.get(), EPOLL_CTL_DEL, socket, nullptr);
        } else {
            self.watch(socket, (what == CURL_POLL_OUT ? 0U : EPOLLIN) | (what == CURL_POLL_IN ? 0U : EPOLLOUT));
        }
        return 0;
    }

    static int on_timer(CURLM* /*multi*/, long wait_ms, void* loop) {
        static_cast<Loop*>(loop)->timer_ =
            wait_ms < 0 ? std::nullopt : std::optional(steady_now() + milliseconds(wait_ms));
        return 0;
    }

    void watch(int fd, std::uint32_t events) const {
        epoll_event event{.events = events, .data = {.fd = fd}};
        if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event) != 0)
            ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, fd, &event);
    }

    void act(curl_socket_t socket, int events) const {
        int running = 0;
        curl_.multi_socket_action(multi_, socket, events, &running);
    }

    Transfer& idle_transfer() {
        if (!idle_.empty()) {
            Transfer& transfer = *idle_.back();
            idle_.pop_back();
            return transfer;
        }
        CURL* const handle = curl_.easy_init();
        if (handle == nullptr) throw std::bad_alloc();
        Transfer& transfer = transfers_.emplace_back(handle);
        curl_.easy_setopt(handle, CURLOPT_PRIVATE, &transfer);
        curl_.easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
        curl_.easy_setopt(handle, CURLOPT_WRITEFUNCTION, &take_body);
        curl_.easy_setopt(handle, CURLOPT_HEADERDATA, &transfer);
        curl_.easy_setopt(handle, CURLOPT_HEADERFUNCTION, &take_header);
        curl_.easy_setopt(handle, CURLOPT_PREREQDATA, &transfer);
        curl_.easy_setopt(handle, CURLOPT_PREREQFUNCTION, &count_sending);
        curl_.easy_setopt(handle, CURLOPT_OPENSOCKETDATA, &sockets_);
        curl_.easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, &ServiceSockets::open);
        curl_.easy_setopt(handle, CURLOPT_CLOSESOCKETDATA, &sockets_);
        curl_.easy_setopt(handle, CURLOPT_CLOSESOCKETFUNCTION, &ServiceSockets::close);
        curl_.easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
        curl_.easy_setopt(handle, CURLOPT_PROXY, "");
        curl_.easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
        curl_.easy_setopt(handle, CURLOPT_USERAGENT, "tandem");
        curl_.easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, connecting_ms);
        return transfer;
    }

    void begin(Post post) {
        if (steady_now() > post.start_by) return results_.push_back({post.id, 0, "the box was too late to call"});
        Transfer& transfer = idle_transfer();
        transfer.post = std::move(post);
        transfer.result = {transfer.post.id};
        transfer.head = {};
        transfer.sendings = 0;
        list_headers(transfer);
        CURL* const handle = transfer.handle;
        // With any value, libcurl decodes what the service compresses all the same.
        const auto doubt = doubts_.find(transfer.post.key_header);
        const bool decodes = doubt == doubts_.end() || !doubt->second.is_undecodable;
        curl_.easy_setopt(handle, CURLOPT_ACCEPT_ENCODING, decodes ? "identity" : nullptr);
        if (const std::string& ca = transfer.post.place->ca; !ca.empty()) {
            // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
            curl_blob blob{const_cast<char*>(ca.data()), ca.size(), CURL_BLOB_NOCOPY};
            curl_.easy_setopt(handle, CURLOPT_CAINFO_BLOB, &blob);
            curl_.easy_setopt(handle, CURLOPT_CAPATH, nullptr);
        }
        curl_.easy_setopt(handle, CURLOPT_URL, transfer.post.url.c_str());
        curl_.easy_setopt(handle, CURLOPT_HTTPHEADER, transfer.headers.data());
        curl_.easy_setopt(handle, CURLOPT_POSTFIELDSIZE, static_cast<long>(transfer.post.body.size()));
        curl_.easy_setopt(handle, CURLOPT_POSTFIELDS, transfer.post.body.c_str());
        curl_.easy_setopt(handle, CURLOPT_TIMEOUT_MS, static_cast<long>(transfer.post.patience / milliseconds(1)));
        curl_.multi_add_handle(multi_, handle);
    }

    void pass_on_results() {
        int left = 0;
        while (const CURLMsg* const news = curl_.multi_info_read(multi_, &left)) {
            Transfer* transfer = nullptr;
            curl_.easy_getinfo(news->easy_handle, CURLINFO_PRIVATE, &transfer);
            end(*transfer, news->data.result);
        }
        if (!results_.empty()) poster_.on_results_(std::exchange(results_, {}));
    }

    // Empty if the answer counts. One that may be damaged counts if the service repeats it, since it is then what the
    // service means, and its asker must not wait for ever.
    std::string why_no_answer(const Transfer& transfer, CURLcode code, long status) {
        const std::string& key = transfer.post.key_header;
        if (doubts_.size() > most_doubts) doubts_.clear();  // Calls that end unanswered leave theirs behind.
        if (code == CURLE_BAD_CONTENT_ENCODING && !asks_for_repeat(status)) {
            Doubt& doubt = doubts_[key];
            doubt = {.is_undecodable = true, .was_decoded_again = doubt.was_decoded_again};
        }
        if (code != CURLE_OK && !transfer.result.is_too_large) return curl_.easy_strerror(code);
        if (!transfer.head.is_whole || status < 200) return "the answer ended within its headers";
        // The first may have acted, and a call's shard knows only of the attempts that have failed.
        if (transfer.sendings > 1 && status / 100 != 2 && !asks_for_repeat(status))
            return fmt::format("the connection broke, and the service answered a repeat with {}", status);
        // The last answer may have been damaged, and this one sound.
        if (const auto doubt = doubts_.find(key); doubt != doubts_.end() && doubt->second.is_undecodable &&
                                                  !is_whole_object(transfer.result.text) &&
                                                  !std::exchange(doubt->second.was_decoded_again, true)) {
            doubt->second.is_undecodable = false;
            return "the answer is not JSON as it comes";
        }
        if (!transfer.result.is_too_large && may_be_cut_short(transfer, status)) {
            const std::uint64_t body = hash64(transfer.result.text);
            if (std::exchange(doubts_[key].body, body) != body) return "the answer seems to have ended within its body";
        }
        doubts_.erase(key);
        return {};
    }

    void end(Transfer& transfer, CURLcode code) {
        PostResult& result = transfer.result;
        long status = 0;
        curl_.easy_getinfo(transfer.handle, CURLINFO_RESPONSE_CODE, &status);
        if (std::string why = why_no_answer(transfer, code, status); why.empty()) {
            result.status = status;
            curl_off_t seconds = 0;
            curl_.easy_getinfo(transfer.handle, CURLINFO_RETRY_AFTER, &seconds);
            result.retry_after = std::chrono::seconds(std::clamp<curl_off_t>(seconds, 0, 60));
        } else {
            result.text = std::move(why);
        }
        if (long port = 0; code == CURLE_OPERATION_TIMEDOUT &&
                           curl_.easy_getinfo(transfer.handle, CURLINFO_LOCAL_PORT, &port) == CURLE_OK)
            sockets_.shut_if_silent(port, transfer.post.patience);
        results_.push_back(std::move(result));
        curl_.multi_remove_handle(multi_, transfer.handle);
        idle_.push_back(&transfer);
    }

    Poster& poster_;
    const CurlLibrary& curl_ = CurlLibrary::get();
    os::Fd epoll_{os::checked(::epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll")};
    std::optional<Instant> timer_;
    std::deque<Transfer> transfers_;
    std::vector<Transfer*> idle_;
    std::vector<Post> new_posts_;
    std::vector<PostResult> results_;
    boost::unordered_flat_map<std::string, Doubt> doubts_;  // By key.
    ServiceSockets sockets_;
    CURLM* multi_ = curl_.multi_init();
};

Poster::Poster(OnResults on_results) : on_results_(std::move(on_results)) {}

Poster::~Poster() {
    stop_.ring();
    thread_.join();
}

void Poster::run() {
    ::pthread_setname_np(::pthread_self(), "poster");
    os::give_way();
    sigset_t broken_pipe;
    ::sigemptyset(&broken_pipe);
    ::sigaddset(&broken_pipe, SIGPIPE);
    ::pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
    std::optional<Loop> loop;
    // While libcurl cannot be had, each post fails with the reason.
    for (std::vector<Post> posts; !loop;) {
        std::array<pollfd, 2> fds{{{stop_.fd(), POLLIN, 0}, {posts_.fd(), POLLIN, 0}}};
        if (::poll(fds.data(), fds.size(), -1) > 0 && fds[0].revents != 0) return;
        try {
            loop.emplace(*this);
        } catch (const std::runtime_error& error) {
            posts_.take(posts);
            for (const Post& post : posts) on_results_({{post.id, 0, error.what()}});
        }
    }
    while (loop->turn()) {
    }
}

}  // namespace tandem::gateway
