#include "io/etcd/loop.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/executor_work_guard.hpp>

namespace tandem {

Loop::Loop(const char* name, Priority priority)
    : thread_([this, name, priority] {
          constexpr int urgent_niceness = -15;
          ::pthread_setname_np(::pthread_self(), name);
          // Refused without CAP_SYS_NICE, which costs only speed.
          if (priority == Priority::urgent) ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()), urgent_niceness);
          const auto keep_running = boost::asio::make_work_guard(context_);
          try {
              context_.run();
          } catch (const std::exception& error) {
              spdlog::critical("{}: {}", name, error.what());
              std::_Exit(EXIT_FAILURE);
          }
      }) {}

void Loop::stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
}

}  // namespace tandem
