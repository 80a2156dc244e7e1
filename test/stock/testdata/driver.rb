# See libraries_test.go.
require "redis"
$stdout.sync = true
_, host, port = ARGV
client = nil
$stdin.each_line do |line|
  client ||= Redis.new(cluster: [{ host: host, port: port.to_i }], replica: ENV.key?("REPLICAS"))
  puts "=#{client.public_send(*line.split)}"
rescue => e
  puts e.inspect.tr("\n", " ")
end
