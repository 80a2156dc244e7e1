module example.com/muster

go 1.26
