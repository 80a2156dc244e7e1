<?php
// See libraries_test.go.
[, , $host, $port] = $argv;
error_reporting(E_ERROR);
$tls = getenv('AUTHORITY') ? ['cafile' => getenv('AUTHORITY'), 'local_cert' => getenv('CERTIFICATE')] : null;
$client = null;
while ($line = fgets(STDIN)) {
    $args = explode(' ', trim($line));
    $verb = array_shift($args);
    try {
        $client ??= new RedisCluster(null, ["$host:$port"], 20, 20, false, null, $tls);
        if (getenv('REPLICAS')) {
            $client->setOption(RedisCluster::OPT_SLAVE_FAILOVER, RedisCluster::FAILOVER_DISTRIBUTE_SLAVES);
        }
        $client->clearLastError();
        $result = match ($verb) {
            'hold' => $client->watch($args[0]) ?: throw new Exception('it could not watch'),
            'read' => $client->get($args[0]),
            'commit' => json_encode($client->multi()->set(...$args)->exec()),
            default => $client->$verb(...$args),
        };
        $error = $client->getLastError(); // phpredis gives false both for a missing key and for most errors
        echo $result === false && ($verb != 'get' || $error !== null) ? "false: $error" : "=$result", "\n";
    } catch (Exception $e) {
        echo $e->getMessage(), "\n";
        if ($verb == 'hold') {
            $client = null; // a connection that was lost while it watched is never made again
        }
    }
}
